# Under faults, batches count in part or at another weight

**Found by** [an outside count](../left-out.md#the-outside-count) from the exported weights.

**How it showed.** Among 20 real peers with kills, pauses, a slow peer and three attackers, 83 of 480 batches never counted, 112 counted in part, and 51 at another weight than the median. Every peer exited with 0 and said nothing.

**Cause.** A slow peer computes only a part of its batch, and the rest is dropped. Slices of a gradient can be lost when the grid changes. Each slice is the mean of the inputs that arrived, so a batch weighs more in a step that has fewer.

**Fix.** The run now [says how many batches it used and dropped](../../docs/left-out.md), and a run by `epochs` fails if it left out more than its file allows.

**Open.** The ledger holds only the totals, so the run cannot name those batches, and it says nothing of their weights. To count every batch whole and with one divisor takes a new run format.

**Tests.** `tests/counting`, where `test_every_batch_counts_once_whole_and_at_one_weight_despite_faults` is a strict expected failure.
