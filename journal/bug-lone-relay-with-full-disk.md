# Nobody catches up through a lone relay whose disk is full

**Found by** a review of the project (K34).

**How it showed.** A restarted member behind NAT stayed at step 13 while the swarm reached step 480.

**Cause.** Blocks are asked for only over direct links, and only saved blocks are served. Relayed letters from over two heights away are dropped.

**Open.** No fix has been tried.

**Test.** `test_a_peer_catches_up_behind_a_lone_relay_whose_disk_is_full` in `tests/faults/test_stalls.py` is expected to fail.
