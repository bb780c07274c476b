# A task within another took the new rules in a stored run

**Found by** an independent test of the fixes, in one process. It was never released.

**How it showed.** A user's `Task` passed its calls on to a `ScriptTask`. In a run founded at revision 1 it took other rows and labels than 0.3.0 does, so the two releases would refute each other.

**Cause.** The registry set the run's flags on the outer task alone.

**Fix.** They travel in the `Setup`, which costs nothing.

**Test.** `test_a_stored_run_keeps_the_rows_and_labels_of_a_task_within_its_own`.
