# One liar made a pause expire the sleepers (I6)

**Found by** an independent test of membership against liars.

**How it showed.** During the organizer's pause a liar kept submitting its presence. A member that had switched off was struck from the roll.

**Cause.** Each entry makes a block, and honest leaders put the elapsed time in it.

**Fix.** From revision 2 on the clock stands during a pause. Ticks are still recorded, so that a dead voter still loses its seat.

**Cost.** A run at revision 1 has the fault until it upgrades. Honest leaders could leave the time out, but a hostile one would then add it.

**Test.** tests/protocol/test_society.py, which finds it by itself at revision 1.
