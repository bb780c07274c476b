# Format 7 misses ten time limits that format 6 met

**Found by** a second reading of the [fault tests](../fault-tests-of-format-7.md), whose limits had been raised in the port.

**How it shows.** None of these gives a wrong answer. Each costs time, which was measured in the simulator.

| Case | Format 6 met | Format 7 meets | Cause |
|---|---|---|---|
| A calm step on slow links | 8 round trips | 11 (it takes 10.6) | A step has two blocks. |
| 20 steps behind one relay | 5 s | 6 s (they take 5.3) | A step has two blocks. |
| A distant newcomer gets the model | 25 s | 35 s | The ledger that it reads is twice as long. |
| A quick founder seats a distant newcomer | 15 s | 25 s | The founder takes 5 s to notice the straggler. In the old test it had given notice, and rested at once. |
| A leader hangs | one timeout | 0.5 s more, for the next block and again for the next two steps | Its crew also misses a deadline. |
| A leave just after a crash | 15 s | 25 s | The dead show only after a whole tick of silence. |
| A pause names the missing | 20 s | 25 s | A pause is declared after two missed ticks. |
| Two dead leaders in a row are replaced during a long step | 10 s | 15 s (it takes 12) | No block is due before the next tick. |
| A newcomer trains within three steps | among 64 | among 30 | In a larger swarm it waits for the next shuffled ring. |

**Mended.** After a member loses its power, full speed is back within 5 steps, since a member with a miss now leads last.

**Open.** All in the table. The causes are those that the port gave, and only the misses were checked again.

**Test.** Each test has a case with the old limit, which `missed` in `tests/faults/limits.py` makes a strict expected failure.
