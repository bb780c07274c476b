# The last voter leaves without waiting for its successor

**Found by** the project's own tests of leaving (K31). An independent check saw it on real peers.

**How it showed.** If the successor is still catching up or on probation, the run pauses until the leaver is back.

**Cause.** A peer that is catching up asks for no seat, so `Departures` sees nobody to hand over to and frees the leaver after 3 s. A member on probation cannot be given the run, since all such members may be hostile.

**Open.** No fix has been tried.

**Test.** It has no test yet.
