# One liar kept returning members out by sending true states slowly (I3)

**Found by** an independent test of catching up among liars.

**How it showed.** A liar said that it was 5,000 blocks ahead, and sent one true state after another, each slowly. The member asked nobody for blocks meanwhile. With two such members and the liar's votes withheld, six honest members of seven made no step.

**Cause.** Requests for blocks waited for every search for a snapshot until one had failed, and a true state never fails.

**Fix.** They wait only during a peer's first search, and only while most of the members and contacts that it has heard are far ahead or have pruned its next block. The majority alone would not do, since most of a peer's contacts may be liars.

**Cost.** On a slow line, a peer's second search shares the line with pages of blocks, if anybody still has those. That was not measured.

**Test.** `test_a_liar_that_sends_true_states_slowly_keeps_nobody_from_the_blocks` in `tests/faults/test_snapshots.py`.
