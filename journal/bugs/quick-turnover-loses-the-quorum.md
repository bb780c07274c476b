# Members who come and go within minutes take the quorum with them

**Found by** shortened [days and nights](../nights.md), on d67d8f43.

**How it showed.** Blocks stopped although enough members were awake, and came again at about the same hour of the next day.

| Swarm | A stay | Without a block |
|---|---|---|
| 100 real peers | 5 minutes | 400 s, from when 40 of 61 voters were reachable and 41 needed, and again later |
| 370 simulated, with a swing of three | 10 minutes | 0.9 of the day, with 95 seated and 27 to 104 awake |
| 60 simulated, under `unpunishable` | 15 minutes | 0.8 of the second day, and of the fifth |

**Cause.** Only a quorum of the old voters can seat new ones, so a lost quorum lasts until the same members are back.
Silence costs a seat after two minutes, and the next layout takes some blocks more. In these runs a third of those awake go within two to five minutes.
Which wait lost the race in each run was not traced. One suspect is the respite in `consensus/departures.py`: after three handovers in a step, leavers count only once the quorum is gone.

A trace of 60 members without attack shows another. A layout that was ready waited 140 s for the step, while the voters awake fell from 28 to 24, and 22 were needed. For most of that time the ledger had only 3 of the 32 as away.

**Open.** No fix was tried. With a day of two hours under `last-moment`, blocks mostly went on, but no step came for 27 steps' time, which is not explained.
A quorum and every committee's majority were awake, yet nobody checked anything for up to 500 s at a time. `benchmarks/nights.py --hidden-share 0.85 --attack last-moment --gradient-seconds 30 --day-seconds 7200` stalls after step 12, and takes three CPU minutes. A shorter silence is no free cure, since hostile leaders could feign it more easily. `init` counts how many are awake, but not how quickly they change.

**Test.** `test_blocks_go_on_while_a_third_of_the_voters_is_silently_relieved_in_a_minute` in `tests/faults/test_nights.py` is expected to fail.
