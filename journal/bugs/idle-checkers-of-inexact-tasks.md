# A checker of a task that is not exact can sign without computing

**Found by** running the attack `echo` on such a task.

**Cause.** Its checkers sign the root that the author shows them. Their unrounded values may differ, so they have no tag to prove the work.

**Open.** Such a checker saves most of its computing and is never punished. The lines allow for it only while it is among the hostile 15%. No fix has been tried.

**Test.** `test_a_checker_that_copies_roots_is_banned` in `tests/faults/test_flaky.py` is a strict expected failure for such a task.
