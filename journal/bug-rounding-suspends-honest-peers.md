# Rounding can suspend an honest peer in a task that is not exact

**Found by** the project's own records (K9), in [claims.md](claims.md), and again by a run of the whole suite.

**How it showed.** Between machines that err by dozens of last bits, an honest auditor accuses an honest peer, the jury disagrees, and the auditor is suspended. With seeds 0 to 7 of the test below, that happens with 0, 3 and 5. On dad6e3a it happened with 5 alone, and seed 3 stalled. The test had passed on seed 0 until other fixes changed that run's course. The check itself is unchanged.

**Cause.** A last digit decides on which side of a kink a value falls, and the nudges that look for such jumps miss some.

**Open.** Three changes were tried. With 48 far directions in place of 12, or 24 at twice the distance, seeds 3 and 5 passed and 0 did not. Allowing the sum of two jumps mended only seed 5. Each gives a liar more room, so none was kept. In seed 0 every direction crosses a kink, and there are only two sizes of jump.

**Test.** `test_machines_that_round_to_different_sides_of_kinks_accuse_nobody` in `tests/tasks/test_wobble.py` keeps its seed and workload, and also runs from seed 1, which passes. Seed 0 is expected to fail.
