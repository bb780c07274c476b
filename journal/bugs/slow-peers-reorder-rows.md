# A slow peer put a batch's last rows before its first

**Found by** an independent test of the fixes, in one process. It came with [the choice of rows](slow-peers-take-a-scripts-first-rows.md), and was never released.

**How it showed.** A quarter of ten rows could be rows 9, 0 and 1. Where the sampler sorts by length, as `pack_padded_sequence` wants, such a batch fails.

**Cause.** The part wrapped around the batch's end.

**Fix.** The same rows come in the sampler's order, which costs nothing.

**Test.** `test_a_slow_peers_rows_keep_their_order`.
