# The event of an upgrade named too late a step (Z16)

**Found by** a review of the known bugs. An audit of the records noticed that only the printed line had been mended.

**How it showed.** Revision 2 began after step 9. A sleeper that came back by a snapshot logged `upgraded` with step 53.

**Cause.** The event gave the step of the state in which the peer first saw the new rules. No state records where they began.

**Fix.** The event has no step. The manual never listed one.

**Cost.** None.

**Test.** `test_a_sleeper_that_skips_an_upgrade_notes_it_as_the_others_did` in `tests/faults/test_snapshots.py`.
