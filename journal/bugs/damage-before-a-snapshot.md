# A damaged block from before a snapshot ended its peer

**Found by** one of 500 seeded fault schedules, with pruning after six blocks and longer waits. Those of over nine peers were left out, and the others took 284 snapshots.

**Cause.** To see whether an old checkpoint can be brought forward, a peer searches all its blocks for a step. Only those of the unbroken ledger are checked at a start, or mended.

**Fix.** A damaged block from before the unbroken ledger counts as pruned.

**Test.** `test_damage_to_the_blocks_from_before_a_snapshot_stops_nobody` in `tests/faults/test_snapshots.py`.
