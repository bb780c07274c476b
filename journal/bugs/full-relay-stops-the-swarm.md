# A lone relay whose disk is full stops peers that cannot punch

**Found by** a simulation, while a test for bugs/lone-relay-with-full-disk.md was written.

**How it showed.** With one dialable member, three to nine others that cannot punch links, and every write of that member failing, one more step came and then none in 300 s. Rounds kept failing. Commit dad6e3a does the same. With punched links the swarm trains on. It has not been tried on real peers.

**Cause.** There are two. The relay begins no further height, and only a peer in the height passes on broadcasts. It is also the only member that offers to own tiles, and nobody else gets any while it has a seat.

**Open.** Two attempts failed, and neither was kept. With broadcasts sent as letters while a relay's status shows unsaved blocks, redraws committed again, but no step came in 400 s. With the relay's seat given up as well, the others owned the tiles and sent their inputs, but still no step came in 96 s.
A third attempt sent every message between unlinked members as a letter, and gave the tiles to others once the relay had missed three blocks. Four peers then trained for 253 steps, and stopped for good where the relay ceases to follow the ledger, 256 blocks past its disk.
Eight peers made no step in 200 s, and why was not traced. That attempt would pass the test below, but it only puts the pause off, so it was not kept. A cure needs a relay that works without a ledger or a model, and carries all of a step's traffic.
A fourth idea was only simulated, with no change to the code: the relay goes on from an empty store in memory, as a lost disk that never asks to vote. Swarms of 4, 8 and 12 then trained until it lost its seat, 67 steps later, and made no further step in the three minutes watched, since too few gradients came in time. So such a relay would also need a place without a vote.

**Made rarer.** A running peer whose disk fills up now deletes half of its folder, as far as that is spare history, and again if need be. So the pause comes only if not even the least history fits, or if the relay is an archive or starts on a full disk.
`tests/cli/test_giving_way.py` shows it on a real peer.

**Meanwhile** the stalled members name the relay and its disk, and the relay asks for room. Room ends the pause, and nothing is lost.

**Test.** `test_peers_that_cannot_punch_train_on_behind_a_lone_relay_whose_disk_is_full` in `tests/faults/test_stalls.py` is expected to fail. The test after it shows the messages and the end of the pause.
