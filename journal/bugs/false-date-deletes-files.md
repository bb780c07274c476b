# Founding made a script delete its newest checkpoints

**Found by** an independent test of the fix for [rare hidden state](rare-hidden-state.md). No release had it.

**How it showed.** A script deleted checkpoints that were over 90 days old as it started. After `init`, which exited with 0, one that was a minute old had gone.

**Cause.** The founder's second process built the task in the real folder, with its clocks 410 days ahead.

**Fix.** That process is now 410 days behind, so no file looks old and no misdated folder sorts last. Shifting the times of files too would not have helped those that are dated by name.

**Cost.** A build that only asks whether some coming date has passed is no longer found out.

**In a gradient (Z54),** found by a review of the known bugs. The repeat of a gradient that had read a clock still ran ahead, so a gradient that deleted or rewrote files by age did so to new ones. Now no false clock is ever ahead. To find a schedule by elapsed time all the same, the second process builds the task another 410 days before its gradients.

**What lost.** An audit hook forbade the repeat to delete files or start commands. It saw neither native code nor a file that was rewritten, and is gone.

**Limits of the fix.** A schedule that counts from the first gradient, or waits for a coming date, passes `init`. Once it acts, the repeat differs, and the peer signs nothing and says why. What a gradient does some time after its build, it does at once in the second process.

**That hung `init`**, as an independent test of scripts found with a rate limiter: a gradient that slept until a time which its build had named slept for months in the repeat. Under a false clock, a `time.sleep` of over a day now returns at once.

**Open.** A gradient that polls the clock in a loop until such a time, or waits for it by another call, still hangs. An independent test of the fixes found that one which caps its sleep, as with `min(60, ready - now)`, sleeps that long in every repeat. To cut short sleeps too would break a gradient that waits for a thread. To give up such a repeat after some seconds would leave slow gradients unchecked, and was not tried. `test_a_gradient_may_poll_for_a_time_that_has_passed` is a strict expected failure.

**Tests.** From `test_a_build_that_deletes_its_old_files_keeps_the_new_ones` to `test_a_gradient_may_sleep_until_a_time_that_has_passed` in `tests/tasks/test_surroundings.py`.
