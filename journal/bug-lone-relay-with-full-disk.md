# Nobody catches up through a lone relay whose disk is full

**Found by** a review of the project (K34).

**How it showed.** A restarted member behind NAT stayed at step 13 while the swarm reached step 480.

**Cause.** Blocks are asked for only over direct links, and only saved blocks are served. Relayed letters from over two heights away are dropped.

**Open.** No fix has been tried. By reading, it takes four changes: blocks in letters of any age, relaying for members without a seat, aggregates through that relay, and a way to ask for a seat past a relay that takes part in no height. Serving unsaved blocks is no shortcut, since newcomers that such a block seats could go on without its voters.

**Test.** `test_a_peer_catches_up_behind_a_lone_relay_whose_disk_is_full` in `tests/faults/test_stalls.py` is expected to fail.
