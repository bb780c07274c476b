# A peer that was paused and resumed got no block for 44 s

**Found by** an independent check of real peers' record under load.

**How it showed.** A peer was paused as it caught up, and took 3 s to save its last steps. Resumed at once, it had three links but got no block for 44 s. The others trained on.

**Cause.** A closing peer discards blocks, but went on asking for them. A neighbour serves a page three times in a minute, so the next start found that quota spent. The record does not show requests, but the simulator gave a wait of 54 s in this way.

**Fix.** A peer that takes no blocks asks for none.

**Test.** `test_a_peer_that_closes_slowly_does_not_use_up_its_requests_for_its_next_page` in `tests/faults/test_catching_up.py`.
