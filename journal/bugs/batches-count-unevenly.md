# Under faults, batches count in part or at another weight

**Found by** [an outside count](../left-out.md#the-outside-count) from the exported weights.

**How it showed.** Among 20 real peers with kills, pauses, a slow peer and three attackers, 83 of 480 batches never counted, 112 counted in part, and 51 at another weight than the median. Every peer exited with 0 and said nothing.

**Cause.** A slow peer computes only a part of its batch, and the rest is dropped. Slices of a gradient can be lost when the grid changes. Each slice is the mean of the inputs that arrived, so a batch weighs more in a step that has fewer.

**Fix.** The run now [says how many batches it used and dropped](../../docs/left-out.md), and a run by `epochs` fails if it left out more than its file allows.

**Answered by format 7.** A crew computes whole batches or none, a step adds up whole updates over a fixed divisor, and the batches that it does not use return to the front of the queue.

**Tests.** `test_every_batch_counts_once_whole_and_at_one_weight_despite_faults` in `tests/counting/test_simulated_runs.py`, and the same faults among 20 real peers in `tests/counting/test_local_runs.py`.
