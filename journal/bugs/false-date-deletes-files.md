# Founding made a script delete its newest checkpoints

**Found by** an independent test of the fix for [rare hidden state](rare-hidden-state.md). No release had it.

**How it showed.** A script deleted checkpoints that were over 90 days old as it started. After `init`, which exited with 0, one that was a minute old had gone.

**Cause.** The founder's second process built the task in the real folder, with its clocks 410 days ahead.

**Fix.** That process is now 410 days behind, so no file looks old and no misdated folder sorts last. Shifting the times of files too would not have helped those that are dated by name.

**Cost.** A build that only asks whether some coming date has passed is no longer found out.

**In a gradient (Z54),** found by a review of the known bugs. The repeat of a gradient that has read a clock still runs ahead, since only that finds a schedule by elapsed time. So a gradient that deleted files by age deleted new ones. Such a repeat may now remove, rename or cut only what it got from `tempfile`, and start no command. If it fails, it is made again with the clock set back.

**Open.** Python's audit hooks do not see native code that deletes by a date which the task has handed it, so `init` can still cost such a task its new files. A file that the task itself rewrites when it is old is rewritten early.
To set the clock only back would end both, but would miss a schedule by elapsed time. A repeat in a process that cannot write was not tried. `test_a_gradient_that_deletes_its_old_files_by_native_code_keeps_the_new_ones` in `tests/tasks/test_surroundings.py` is a strict expected failure.

**Tests.** `test_a_build_that_deletes_its_old_files_keeps_the_new_ones` and the next two in `tests/tasks/test_surroundings.py`.
