# Format 7 misses time limits that format 6 met

**Found by** a second reading of the [fault tests](../fault-tests-of-format-7.md), whose limits had been raised in the port.

**How it shows.** None of these gives a wrong answer. Each costs time, which was measured in the simulator.

| Case | Format 6 met | Format 7 meets | Cause |
|---|---|---|---|
| A leader hangs | one timeout | 0.5 s more, for the next block and again for the next two steps | Its crew also misses a deadline. |
| A leave just after a crash | 15 s | 25 s | The dead show only after a whole tick of silence. |
| A pause names the missing | 20 s | 25 s | A pause is declared after two missed ticks. |
| Two dead leaders in a row are replaced during a long step | 10 s | 15 s (it takes 12) | No block is due before the next tick. |
| A newcomer trains within three steps | among 64 | among 30 | In a larger swarm it waits for the next shuffled ring, which comes once there are an eighth more members. A member that returns [waits for none](../guests-in-the-ring.md). |

**Mended.** A calm step on slow links takes under 8 round trips again, and 20 steps behind one relay under 5 s, since members [work ahead of the blocks](../home-waits.md). After a member loses its power, full speed is back within 5 steps, since a member with a miss now leads last.
A distant newcomer gets the model within 25 s again, and its seat within 15 s. A lone founder now rests for one that has read its ledger for 2 s, where it waited for 5 s. Pages of 128 blocks met both limits too, but made a slow download repeat pieces.

**Since the last release.** If the leader ignores three leavers just after a tick, they need 12.95 s, where the limit is 12 s. The last release took 4.4 s in that case, and 12.4 s if they left 20 s later. At most other moments the handover is now 1 s slower, and the cause is not known. This is open too.

**Open.** Those in the table. The causes are those that the port gave, and only the misses were checked again.
The leave after a crash waits for a reason. A block shows only a quorum's votes, so a member is known to be silent only after a whole tick in which it could have signed. A leaver that went sooner could hand its seat to the dead.

**Test.** Each test has a case with the old limit, which `missed` in `tests/faults/limits.py` makes a strict expected failure.
