# The last voter leaves without waiting for its successor

**Found by** the project's own tests of leaving (K31). An independent check saw it on real peers.

**How it showed.** If the successor is still catching up or on probation, the run pauses until the leaver is back.

**Cause.** A peer that is catching up asks for no seat, so `Departures` sees nobody to hand over to and frees the leaver after 3 s. A member on probation cannot be given the run, since all such members may be hostile.

**Open.** No fix has been tried.

**Test.** `test_the_last_voter_waits_for_a_successor_that_is_catching_up` in `tests/faults/test_stalls.py` is expected to fail. A successor on probation is not in it.
