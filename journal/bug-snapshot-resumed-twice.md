# A virtual machine that is resumed twice from one snapshot can be banned

**Found by** a review of the known bugs (K11).

**How it showed.** It was found by reading, and has not been seen on a virtual machine. The test stands in for a snapshot by starting a peer again under its earlier start-up number. It is then banned for two versions of a tile, and under a new number it is not.

**Cause.** Two versions of a statement under one start-up number are proof of a lie, and a snapshot of memory keeps that number.

**Open.** No fix has been tried.

**Test.** `test_a_machine_that_is_resumed_twice_from_one_snapshot_is_not_banned` in `tests/faults/test_honest_losers.py` is expected to fail.
