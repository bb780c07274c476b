# A marked machine that could not try its case was banned

**Found by** restarting a simulated machine whose gradients all differ. It was banned after a lost disk, and if it had been mended once and differed again later. A review of 0.3.0 lists what remained as Z18.

**Cause.** Two passes agree on a wrong file or device, so the peer's own case was its only guard. Without that step's parameters it went on untested, as it did in every successor.

**Fix.** At such a start it first repeats up to four gradients that the next step confirms (`step/audition`). It skips that if the step needs the marked, after a redraw, or after eight exchanges without a sample. We first counted only contributors, so a pair of peers stood still for eight redraws.
We could have kept it stopped until it passes its own case. But an owner who mends a machine by installing it anew would then never train again.

Four gradients miss a difference that only rare batches show, so such a machine is convicted again. From revision 2 it [cannot be banned for that](both-passes-err-alike.md).

**Test.** `test_a_marked_device_that_differs_and_has_no_case_to_try_is_stopped_with_advice` in `tests/faults/test_flaky.py`.
