# A lone relay whose disk is full stops peers that cannot punch

**Found by** a simulation, while a test for bug-lone-relay-with-full-disk.md was written.

**How it showed.** With one dialable member, three to nine others that cannot punch links, and every write of that member failing, one more step came and then none in 300 s. Rounds kept failing. Commit dad6e3a does the same. With punched links the swarm trains on. It has not been tried on real peers.

**Cause.** Not known. The relay begins no further height, but still passes on votes.

**Open.** No fix has been tried.

**Test.** `test_peers_that_cannot_punch_train_on_behind_a_lone_relay_whose_disk_is_full` in `tests/faults/test_stalls.py` is expected to fail.
