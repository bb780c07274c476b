# One batch that ran out of memory halted the whole run (BA5)

**Found by** an independent test of what a step computes.

**How it showed.** One record of 200 raised `MemoryError`. The run stood at that step, never named the batch, and blamed the members' memory.

**Cause.** A lack of memory was signed as missing with no batch named, so the batch returned to the front of the queue.

**Fix.** If a proven batch still fits, the member names the batches that do not. The ledger postpones them once a crew agrees. If a retried batch runs out of memory again, it is signed as failed, and is left out and named after four tries. No rule has changed, so this holds at revision 1 once a crew has upgraded. The first crew rests for five seconds. A sound batch that fits no crew's memory is left out too, and a successor can learn it.

**Rejected.** Signing it as failed at once. One machine cannot tell a large batch from its own small memory, and such a machine should rest.

**Test.** `test_a_batch_that_fits_no_memory_is_left_out_and_named_and_no_other`.
