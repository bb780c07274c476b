# A liar that is heard first can stall a join from a snapshot

**Found by** reading, in a review of [snapshots](../snapshots.md).

**Cause.** A peer downloads one offer at a time, and a false state shows only after its last piece. An offer may have 32 pieces of 4 MiB, and each may take 10.4 s.

**Fix.** No piece is begun after eight times the peer's patience, which is 16 s at first. That source then goes last. The patience doubles with each failed search, and at its longest there is no such limit, so a slow link still gets a large state.

**Reproduced** in the simulator. A returning member heard only the liar until its offer was sent, and everybody after that. With a piece every 9 s, it took the true state after 291 s.

**Test.** `test_a_liar_that_is_heard_first_cannot_stall_a_return_by_sending_slowly` in `tests/faults/test_snapshots.py` uses 12 pieces.
