# A lone relay whose disk is full stops peers that cannot punch

**Found by** a simulation, while a test for bug-lone-relay-with-full-disk.md was written.

**How it showed.** With one dialable member, three to nine others that cannot punch links, and every write of that member failing, one more step came and then none in 300 s. Rounds kept failing. Commit dad6e3a does the same. With punched links the swarm trains on. It has not been tried on real peers.

**Cause.** There are two. The relay begins no further height, and only a peer in the height passes on broadcasts. It is also the only member that offers to own tiles, and nobody else gets any while it has a seat.

**Open.** Two attempts failed, and neither was kept. With broadcasts sent as letters while a relay's status shows unsaved blocks, redraws committed again, but no step came in 400 s. With the relay's seat given up as well, the others owned the tiles and sent their inputs, but still no step came in 96 s. Room on the relay's disk should end the pause.

**Test.** `test_peers_that_cannot_punch_train_on_behind_a_lone_relay_whose_disk_is_full` in `tests/faults/test_stalls.py` is expected to fail.
