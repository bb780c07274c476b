# A slowdown of the whole swarm benched honest members

**Found by** the independent check under load, whose `progress` demands that every member trains again.

**How it showed.** When all machines became 30 times slower at once, everybody missed two or three deadlines. After three such spells in the simulator, all scores were between 4 and 7. The bench was then full of honest members for 384 steps or more, and an attacker needed as many misses to get on it.

**Cause.** A miss counted alike whether one member or all had it.

| Option | Why not |
|---|---|
| No misses in a try in which over f miss | All attackers and one honest straggler are over f, so they would never sit out |
| Bench only those two above the median score | A slowdown would free the benched attackers, whose scores stand still |
| A short first term on the bench, and longer ones after it | Attackers would spoil a try at each return |
| **If most of a try's members, and over 2f, have a miss, each loses one** | Chosen. The benched are in no try, so they stay |

**Result.** The same three spells leave no score above 1 and nobody on the bench, among 10, 14 and 28 peers. Before, 1, 2 and 4 sat there. Allied leaders who close a try without the honest tallies now bench nobody either.

**Cost.** Attackers who are not benched yet are forgiven with the others. A machine that slows down alone can still sit out for 128 steps.

**Tests.** `test_slowdowns_of_the_whole_swarm_bench_nobody` and `test_a_miss_that_most_have_is_forgiven_but_frees_nobody_from_the_bench`.

**Open.** [A later load](../independent-check.md#format-7-before-and-after-its-last-fixes) made all machines 50 times slower while six members died in turn. A member that was not among them was benched from step 396 to step 641, so it had three misses. Only one is forgiven in 128 steps. Why the rule above did not forgive them was not established. There is no expected failure. The load was `load.py --counted --seconds 560 --seed 711`.
