# A lone relay whose disk was full stopped peers that cannot punch (Z27)

**Found by** a simulation, while a test for bugs/lone-relay-with-full-disk.md was written.

**How it showed.** With one dialable member, three to nine others that cannot punch links, and every write of that member failing, one more step came and then none in 300 s. Rounds kept failing. Commit dad6e3a does the same. With punched links the swarm trains on.

**Cause.** There are two. The relay begins no further height, and only a peer in the height passes on broadcasts. It is also the only member that offers to own tiles, and nobody else gets any while it has a seat.

**Attempts that failed.** The first two were not kept. With broadcasts sent as letters while a relay's status shows unsaved blocks, redraws committed again, but no step came in 400 s. With the relay's seat given up as well, the others owned the tiles and sent their inputs, but still no step came in 96 s.
A third attempt sent every message between unlinked members as a letter, and gave the tiles to others once the relay had missed three blocks. Four peers then trained for 253 steps, and stopped for good where the relay ceases to follow the ledger, 256 blocks past its disk.
Eight peers made no step in 200 s, and why was not traced. That attempt would pass the test below, but it only puts the pause off, so it was not kept. A cure needs a relay that works without a ledger or a model, and carries all of a step's traffic.
A fourth idea was only simulated, with no change to the code: the relay goes on from an empty store in memory, as a lost disk that never asks to vote. Swarms of 4, 8 and 12 then trained until it lost its seat, 67 steps later, and made no further step in the three minutes watched, since too few gradients came in time. So such a relay would also need a place without a vote.

**Made rarer.** A running peer whose disk fills up now deletes half of its folder, as far as that is spare history, and again if need be. So the pause comes only if not even the least history fits, or if the relay is an archive or starts on a full disk.
`tests/cli/test_giving_way.py` shows it on a real peer.

**Fix.** The relay goes on from memory. Once a write fails and no history is left to spare, its store holds all further writes in memory, on top of what the disk has, and prunes them to the least history. So it follows the ledger, serves blocks and checkpoints, trains, owns tiles and passes on broadcasts as before.
It casts no vote of any kind, nor a ballot, and accuses nobody. Its status names the last block that is really on its disk, and it does not finish the run. The protocol stops voting before the store holds anything, and as a second guard the record behind a vote is written only after all that is held.
Every two seconds it tries to write everything out, in the order that a crash can bear, and then votes again. Until then nothing is deleted from the disk, so a crash only takes it back to where the disk filled.

The fourth idea had failed as the relay lost its seat. It now keeps that by announcing itself, but only while some member depends on it and the others have a quorum without it.
Only a dialable member does any of this, and only while some are behind NAT and all other dialable voters may be hostile. The others must also have had a quorum at its last saved block, since a sole founder could otherwise hand out a block that it then forgets.

The first version stuck after a restart on the full disk. Its announcements look like forgotten votes in a snapshot, and the record of that doubt waited for the disk. Such a record may now be held too, and is written before the blocks.

An independent test on a real full disk found two more faults. `join` saved its unchanged settings at each start, and so waited for room before the relay could begin. It now goes on if the file already holds them.
And `verify` took the folder of a relay that was killed meanwhile for one whose ledger had been cut, since its log had later steps. Such lines now say `unsaved`. The last two tests in `tests/cli/test_giving_way.py` show both.

**Cost.** The relay holds the least history in memory, and its seat counts against the quorum like a silent voter's. Writing out needs room for that history beside the old one.

**Limit.** If the quorum needs the relay's vote, as among three members, the run waits for its disk, since a vote that is not saved could fork it.

**Open.** The run also waits if the relay has room neither on its disk nor in its memory, of which it leaves as much free as a peer needs. An archive prunes nothing, and so comes to that in the end.
The stalled members then name the relay and its disk. Room ends the pause, and nothing is lost.
Passing on messages takes neither a ledger nor a model, so nothing shows that this must be. The first three attempts above aimed at such a relay. `test_a_quorum_trains_on_behind_a_lone_relay_with_neither_disk_nor_memory_to_spare` in `tests/faults/test_stalls.py` is a strict expected failure.

**Tests.** Those with `lone_relay` in `tests/faults/test_stalls.py` run for up to 300 steps, through a restart, and back to voting. `tests/node/test_overflow.py` compares the store with a plain one, and `tests/cli/test_giving_way.py` has four real peers.
On a file system that was really full, five real peers paused for a few seconds, went on at the same pace for over 700 steps, and took in a newcomer. The folder then verified.
In 306 random schedules of faults behind such a relay, no promise of safety broke. Two did not recover after the relay had changed its address, and neither did they with room on its disk.
