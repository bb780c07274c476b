# A careful liar is never banned

**How it shows.** A member signs a wrong result, sits out its notice, and lies again. After its third conviction it never trains again, but it keeps its vote and its access to the run. None of its lies counts.

**Cause.** Only a wrong result that is signed during a notice bans. Honest code signs nothing then, and neither does a careful liar.

**Limit.** Such a liar signs the same bytes as [an honest machine with a lasting fault](flaky-machine-signs.md). Any rule that bans the one bans the other. No expected failure shows this limit.

**Test.** `test_a_liar_that_sits_out_its_notices_never_trains_again_after_the_third` in `tests/lab/test_attacks.py`.
