# A rare batch can stop a peer

**Found by** the project's own records (K43), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading.

**Cause.** It uses an operator, or writes a tensor, that founding never saw.

**Open.** No trial at founding can see every batch, and the task has no right answer to give for such a one. Skipping it would train another model in silence. PyTorch's own operator would give bytes that an auditor bans, and a write to a fixed tensor has no place in the vector.
So the peer stops and names the operator or the tensor. A successor with `arithmetic = "plain"` cures the first.

**Test.** `test_an_operator_that_one_batch_in_a_million_needs_stops_no_peer` in `tests/tasks/exact/test_founding.py` is expected to fail.
