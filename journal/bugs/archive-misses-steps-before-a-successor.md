# An archive that followed a successor never got the steps after it had stopped

**Found by** an independent test of the operator's tools.

**How it showed.** An archive stopped at step 22 and the founder at 30. After it had followed, `export --step` failed for steps 23 to 29, and nobody was told.

**Cause.** A member that is behind fetched those steps to check the model, but stored none, and a running peer fetches nothing of an earlier run.

**Fix.** Once its owner has agreed to follow, an archive fetches the certified blocks and slices that it lacks, however many, and adds them to the earlier run before the swap. If no member in reach sends them, it names the steps that it will lack.

**Cost.** An archive that is a little behind downloads those steps twice. It cannot get steps that the founder and the other contacts have pruned, or those of a successor that it has missed altogether, and it does not ask again after the swap.

**Test.** `test_an_archive_stores_the_steps_that_it_has_missed` in `tests/cli/test_following_from_behind.py`.
