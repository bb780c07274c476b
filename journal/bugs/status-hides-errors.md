# `status` does not say that a peer drops a certified block, or that its work raises errors

**Found by** an independent review of the code.

**How it showed.** With an error in a rule, a peer stood still. It said that it was taking part, or that no block had come.

**Cause.** `Chain.extend` passes over a block that it finds invalid without a word. Other errors are logged as `mishandled`, which `status` does not show.

**Open.** No fix was tried. One must tell a certified block from a forged one, or any neighbour could raise the alarm.

**Test.** `test_status_names_the_error_that_keeps_a_peer_from_going_on` in `tests/monitoring/test_silent_trouble.py` is expected to fail.
