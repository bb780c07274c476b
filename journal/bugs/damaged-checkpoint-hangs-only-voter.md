# One flipped bit in the last checkpoint hung an only voter (F8)

**Found by** an independent test of recovery and storage.

**How it showed.** Each start waited to download a model that the peer could have replayed from its checkpoint before.

**Cause.** An older checkpoint was brought forward only if pieces were missing before the load, and it is the load that finds damage.

**Fix.** The load comes first.

**Cost.** None. The first test passed without the fix, because the simulator's store reads a blob to tell whether it has it.

**Test.** `tests/faults/test_damaged_checkpoints.py`.
