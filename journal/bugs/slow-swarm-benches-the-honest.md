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

## The crew without a job

[A later load](../independent-check.md#format-7-before-and-after-its-last-fixes) made all machines 50 times slower while six members died in turn. A member that was not among them was benched from step 396 to step 641. The load was `load.py --counted --seconds 560 --seed 711`.

**Cause.** The deaths had nothing to do with it. That swarm had five crews and four batches in a step, so one crew had no job when the slowdown began. All others were silent at the deadline, and had to announce themselves again. The next try opened in that same block, so the idle crew got it alone, and missed it. Three or four members are not over 2f, so nobody forgave them. Then the two groups took turns, and only the larger was forgiven each time. A repeat of the load with the scores in the log showed exactly this: three honest members had two misses each after four tries.

**Fix.** A try's members also lose a miss if all of them have one. That changes only tries with at most 2f members. Those arise almost only while the bench has no room, so attackers gain little from it.

We simulated 15 swarms of 10 to 20 members. Each was slowed down twice, while a third of it died in turn. The table counts the swarms by the highest score of a member that never died.

| Option | Under 2 | 2 | 3 to 5 |
|---|--:|--:|--:|
| Before | 4 | 6 | 5 |
| **Forgive a try in which all have a miss** | 13 | 2 | 0 |
| That, and a member states a longer time after its first missed deadline | 13 | 2 | 0 |

The last option made a few more steps, but benched no fewer, so we left it out. We also thought of cutting every score to one after 128 steps, which would bound each term on the bench. An attacker could then veto twice as often, since a veto can give its mate a miss too.

The load of seed 711 then kept `progress` in one run. Its slowdown again gave four members two tries alone, and their scores did not change. That run failed `pause-says-why` once. A peer had computed five old steps again during a true pause, and the checker took those for new steps.

**Test.** `test_the_crew_that_had_no_job_as_the_swarm_slowed_down_is_forgiven_too`.

## Crashes

While a swarm adapts to a slowdown, a minority with stale times could still miss twice. A member that crashed during two jobs sat out 128 steps too, since the ledger cannot tell a crash from a veto.

**Fix.** From revision 2 [a veto changes no byte](../late-jobs.md), so the first term is 8 steps, and eight delivered jobs wear off a miss.

**Tests.** `test_a_member_that_crashes_in_two_jobs_trains_again_soon` and `test_a_member_that_crashes_now_and_then_is_never_benched`.
