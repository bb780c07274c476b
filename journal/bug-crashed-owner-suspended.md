# An honest owner that crashes is suspended

**Found by** a review of the known bugs (K8).

**How it showed.** An owner that is challenged after a crash loses its tiles for 16 blocks, and for twice as long each further time. It is never banned for that.

**Cause.** The crash takes the last copy of the tile's inputs, and nobody can tell that from an owner that hides a lie.

**Open.** No fix has been tried. The test restarts all peers at once. A crash of the owner alone, after the challenge, suspended nobody in the simulator.

**Test.** `test_an_owner_that_lost_its_inputs_in_a_crash_is_not_suspended` in `tests/faults/test_honest_losers.py` is expected to fail.
