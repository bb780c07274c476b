# A restart made a sleeper fetch all blocks at once

**Found by** an independent test of [catching up in stretches](catching-up-outgrows-the-disk.md) (F11), in the simulator.

**How it showed.** A sleeper that was killed once, early in its way through 600 steps, came to hold 606 blocks. Without the kill it held fewer than 300.

**Cause.** Blocks waited for a model that lagged, or for a download that this process had begun at the end of a stretch. A restarted peer had neither while it loaded its checkpoint.

**Fix.** A sleeper that must go in stretches also lets blocks wait for its first load, for as long as that gains.

**Cost.** Such a sleeper asks for blocks only once it has loaded its model.

**Test.** `test_a_sleeper_that_is_killed_within_a_stretch_goes_on_in_stretches` in `tests/faults/test_snapshots.py`.
