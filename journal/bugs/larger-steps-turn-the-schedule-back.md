# Raising `step_batches` turned the schedule back, and nobody was asked (US2, BA4)

**Found by** independent tests of a small collective and of what a step computes.

**How it showed.** A run by epochs went from 4 to 16 batches in a step, and its rate rose from 0.1 to 1.0. With the default schedule it went back into the warm-up and never decayed. All volunteers consented by themselves.

**Cause.** The place in the schedule is the counted batches over the new size, but the warm-up and the file's counts stayed in the old unit. Consent compared the settings, and not the rates.

**Fix.** An amendment or a successor [rescales the default counts, and refuses named ones](../step-size.md#another-size-in-the-middle-of-a-run) with their new values. A volunteer is asked whenever a pending change moves the run to a place in the schedule with higher rates. No rule has changed, so runs at revision 1 are protected too. If a quorum passes such a change all the same, the others train on under it.

**Test.** `tests/cli/test_resized_steps.py`.
