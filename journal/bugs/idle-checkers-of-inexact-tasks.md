# A checker of a task that is not exact can sign without computing

**Found by** running the attack `echo` on such a task.

**Cause.** Its checkers sign the root that the author shows them. Their unrounded values may differ, so they have no tag to prove the work.

**Fix.** [Every task is now checked by its roots](../one-check.md) and tags.

**Test.** `test_a_checker_that_copies_roots_is_banned` in `tests/faults/test_flaky.py`.
