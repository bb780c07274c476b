# `--threads` does not limit NumPy

**Found by** an independent test of the volunteer's client (N8).

**How it showed.** A task that multiplies matrices in NumPy took every processor.

**Cause.** The command's options import NumPy before the limit is set.

**Open.** No fix has been tried.

**Test.** `test_numpy_is_not_loaded_before_the_threads_are_limited` in `tests/cli/test_volunteers_limits.py` is expected to fail.
