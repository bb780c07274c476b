# A restart waived a refused batch

**Found by** an independent test of [the fix that keeps a refused batch due](rare-batch-stops-a-peer.md) (Z32).

**How it showed.** A peer refused a batch, and refused it again after a restart. At its third start it trained as if nothing had happened, and the model lacked the batch.

**Cause.** A restarted peer reports itself fit. Its batch was over 32 steps old by then, so the first step that missed it waived it, before the next report of unfitness counted.

**Fix.** Revision 2 also waives no batch of a member for 64 blocks after any report of its fitness. A liar gains nothing: it is only kept from getting another batch.

**Cost.** A member that has just become fit may try a bad record for up to 64 blocks longer.

**Test.** `test_a_refused_batch_stays_due_although_its_peer_restarts` in `tests/faults/test_bad_batches.py`.
