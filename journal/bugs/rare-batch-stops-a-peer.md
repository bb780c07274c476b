# A rare batch can stop a peer

**Found by** the project's own records (K43), in [hidden-state.md](../hidden-state.md). A review of 0.3.0 lists what remained as Z32.

**How it showed.** By reading, and then in the simulator.

**Cause.** It uses an operator, or writes a tensor, that founding never saw.

A batch that is not finite only in exact arithmetic did the same. The batch stayed due, so a restart met it again.

No trial at founding can see every batch, and the task has no right answer to give for such a one: PyTorch's own operator would give bytes that an auditor bans, and a write to a fixed tensor has no place in the vector.

**What we tried.** For a short while the peer skipped such a batch, and stopped only at 8 in 32. That was undone: a kind of example that is in a tenth of the batches would never be learnt, and every peer would exit with 0. That is [a wrong model](empty-selection-skipped.md), which is worse than a stop.

**Fix.** The peer reports itself unfit, names the operator or the tensor, and goes on voting and applying steps. It exits with 2 and the same words when it ends.
That alone skipped the batch silently, as the new test showed: the ledger waived a seated member's unused batch after 32 steps. Revision 2 keeps an unfit member's batches due, like those of a member without a seat.
The peer still stops if its seat would hold up the steps: when each gradient is needed, or too many are unfit. It also stops at revision 1.

**Cost.** The peer computes nothing until it is restarted. Any member can hold back its four due batches by reporting itself unfit, as it could by leaving.

**Answered by format 7.** The whole crew signs that the task has failed on that batch, and goes on training. After three such tries the ledger gives the batch up. Every peer then names it and exits with 2, also in a run by `steps`.
The model still lacks that batch. A successor with `arithmetic = "plain"` learns from the batches that lacked an operator.

**Tests.** `test_a_rare_batch_stops_no_peer_and_every_peer_names_it` in `tests/counting/test_simulated_runs.py`.
