# An archive that followed a successor never got the steps after it had stopped

**Found by** an independent test of the operator's tools.

**How it showed.** An archive stopped at step 22 and the founder at 30. After it had followed, `export --step` failed for steps 23 to 29, and nobody was told.

**Cause.** A member that is behind fetched those steps to check the model, but stored none, and a running peer fetches nothing of an earlier run.

**Fix.** Once its owner has agreed to follow, an archive fetches the certified blocks and slices that it lacks, however many, and adds them to the earlier run before the swap. If no member in reach sends them, it names the steps that it will lack.

**Cost.** An archive that is a little behind downloads those steps twice. It cannot get steps that the founder and the other contacts have pruned, and waits a minute before it gives them up.

**One refusal was final.** An independent test of the fix interrupted that `join` and ran it again. A member serves one blob to one peer three times a minute, so the founder refused, and the archive gave up all 62 steps.
Now it stores what has come and asks again after a minute, for as long as that brings more.

**What remained.** It does not ask again after the swap, so steps that no member in reach sends during `join` stay missing. It names those.
An archive that has missed a whole successor with steps gets neither that run's nor the last of its own, since a peer serves only those of the run just before. It names only the latter.
Both need a running peer to fetch and serve the ledgers of earlier runs, which has not been tried. `test_so_does_one_that_has_missed_a_whole_successor` in `tests/cli/test_following_from_behind.py` was expected to fail, until the root fix deleted it.

**Root fix.** [A successor now claims nothing](../successors-claim-nothing.md), and the fetching is deleted. An archive that is behind is told so and stays in its run, unless its owner adds `--trust-founder`. It can go back to the old run at any time, and catch up from any member that does so too. It promises no steps of a run that it was never in.

**Test.** `test_an_archive_that_is_behind_follows_only_when_told_to_and_can_still_complete_its_run` in `tests/cli/test_new_runs.py`.
