# Where the time goes

**Status: of release 0.5.0.** [Later runs](hard-cases-at-scale.md) are quicker. These are measurements of format 7 on real peers. `benchmarks/phases.py` makes the tables for a step.

## Questions for many machines

One machine holds about 400 small peers. So we wrote down the questions that only many machines can answer.

1. Do 1,800 real peers behind NAT, with 270 attackers, keep stepping through turnover, a power cut, a lost site and an amendment? Where does a leader's time go?
2. What does `far-attacked` make, with 1,000 peers of 10M floats?
3. Do the 1,800 stay safe through a day of ten minutes, in which a third of the honest sleep at once and keep coming back? No run has had sleepers return.

Those runs left two more questions, both at the default of 8 bits.

4. What do `far-attacked` and calm `far` make, and what does format 6 make in `far-attacked` beside them? Calm `far` has never run with crews. A swarm needs 64 machines of 4 cores.
5. Do the 1,800 keep stepping for 150 steps while 2% come or go each minute, and then through a power cut, a lost site and an amendment? They need 80 machines of 8 cores.

The machines' links are tunnels that use their own cores, and their processors can differ by a factor of two. Each figure is from one run. The next two sections answer questions 4 and 5, and have the current figures. The earlier runs follow them.

## 1,800 peers for 150 steps

**They kept stepping, and no check found a wrong result. But they made only 58 batches a second once sleepers came back, and the aim of 70 is missed.** We had expected about 100 from the short runs.

This is `collective --dusk-seconds 120` on dfd009a2, at 8 bits, on 80 machines of 8 cores. Of the members, 270 attack from step 4, and 85% of the honest are behind NAT. From step 12 on, 2% of the honest go to sleep each minute, half of them without notice. Each comes back after 1,000 s. So in the end a third of the honest are asleep, and 2% come while 2% go.

| Steps | Batches a second | Batches in a step | Median step, s | Longest, s |
|---|--:|--:|--:|--:|
| The limit, with all awake | 330 | 1,800 | 5.4 | |
| 5 to 11, with attackers only | **99** | 1,800 | 16.8 | 26 |
| 12 to 65, while a third go to sleep | **101** | 1,776 | 16.0 | 29 |
| 66 to 114, while as many come as go | **58** | 1,558 | 27.6 | 48 |
| 115 to 137, also with an amendment, a lost site and a power cut | **48** | 1,384 | 28.4 | 38 |
| 138 to 150, in which the last go to sleep at step 140 | 54 | 1,652 | 30.4 | 38 |
| All 139 steps with turnover | **68** | 1,623 | 25.4 | 48 |

The aim of 120 with a median step of 12 s is missed too. The aim for gaps is met, since the longest step took under three calm steps and five were allowed.
We had planned 150 steps of turnover and then the faults. The steps were slower than we had guessed, and the machines were ours for only an hour. So the faults came within the 139 steps, and we stopped the peers after step 150.

| Seconds until an honest member... | Steps 5 to 11: half | 90% | Last | Steps 66 to 114: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| Has applied the last step | 0.4 | 0.7 | 13.3 | 0.3 | 0.5 | 25.1 |
| Has computed its update | 6.7 | 8.0 | 10.3 | 8.3 | 9.9 | 11.3 |
| Hears the plan | 10.4 | 10.5 | 11.8 | 18.8 | 18.8 | 25.1 |
| Has computed its slice | 10.5 | 11.0 | 14.0 | 18.8 | 19.4 | 23.7 |
| Has all slices | 14.0 | 15.2 | 17.4 | 25.0 | 25.4 | 27.7 |
| Hears that the step is committed | 17.1 | 17.2 | 18.3 | 27.8 | 27.9 | 28.4 |

| | Steps 5 to 11 | 12 to 65 | 66 to 114 |
|---|--:|--:|--:|
| Share of a member's time in training | 47% | 42% | 27% |
| Share that it waits for other crews and for the plan | 31% | 38% | 42% |
| The median member's processor time for a step, s | 2.1 | 1.8 | 2.2 |
| The busiest member's, s | 3.9 | 3.8 | 6.3 |
| Blocks for a step | 3.3 | 4.2 | 8.0 |
| Steps in which a crew failed | 0 of 7 | 4 of 54 | 28 of 49 |

The busiest member needed at most 2.8 times the median's processor time, where the aim allows 3. In steps 66 to 114, uplinks were 11% busy and the machines were 58% idle. So the members wait, and neither links nor processors set the pace.

**The last ones** to compute were the slow machines. The slowest 14% were 79% of the last tenth in steps 66 to 114. Members that cannot punch a link are 12% of all, and were 26% of the last tenth to have all slices. Thin uplinks made no difference.

### What stands in the way of 70

The ledger shows the cause. A ring takes no new members, so a member that wakes has no work until the next ring. A new ring is called for only when it promises 5/4 of the present rate, which happened every 6 to 13 steps once sleepers returned. Meanwhile each sleeper leaves a gap, and signers with more gaps between them must be more. So the crews lose their spare members. This is the life of one ring:

| Step | Members that are ready | Members in crews | Crews | Spare members in the median crew | Crews that failed | Step, s |
|---|--:|--:|--:|--:|--:|--:|
| 81, with a new ring | 1,196 | 1,078 | 44 | 2 | 1 | 26 |
| 84 | 1,193 | 1,040 | 43 | 1 | 6 | 29 |
| 89 | 1,190 | 952 | 37 | 0 | 7 | 31 |
| 93 | 1,184 | 888 | 32 | 0 | 8 | 30 |
| 94, with the next ring | 1,183 | 1,065 | 44 | 3 | 0 | 18 |

| Cause | What it costs | What could remove it |
|---|---|---|
| A crew without spare members fails if one of them vanishes | The step waits for its deadline. The plan comes 9 s after nine tenths have computed, where it took 2.5 s | Cut crews with spare members. The rule that does so is off here, because its crews would be too few for twice a step's batches |
| Later rings need more signers | They needed 14 to 18 signers in a row where the early ones needed 13. The attackers are a larger share of a smaller ring, and a seed from a late or incomplete certificate raises the need | Take seeds more cheaply |
| Members that wake wait for the next ring | The share of ready members without a crew grows from a tenth to a quarter | Count failed crews in the present ring's rate, so that the next ring comes sooner |
| A crew computes at most 40 batches | Fewer than 45 crews cannot fill a step | |
| Slices take 6.6 s after the plan, where they took 4.7 s | About 2 s. We did not trace it | |

[Guests in the ring](guests-in-the-ring.md) has since raced these cures in a model. The first step of each fresh ring made 56 to 106 batches a second, so 70 may be within reach.
The causes of the miss at 120 are [as before](#what-stands-in-the-way-of-12-s).

### The faults and the checks

| Fault | What happened |
|---|---|
| An amendment of the learning rate | It took effect 61 s after the ledger had it |
| 16 of the 80 machines cut off for 110 s | The voters fell to 972, close to the floor of 946. Four steps took 28 to 38 s, and counted 560 to 1,480 batches. Of the 220 members there that lost their seats, 205 soon had them again, in the median 11 s after the links came back. Turnover went on meanwhile |
| A power cut on 10 other machines, with unsynced writes lost, and a restart 30 s later | The next steps took 35, 30 and 29 s. The 160 honest peers that started again resumed after 18 s in the median, and 122 s at most. The scenario's clock began again on those machines, so their turnover stopped |

`tests/promises/check.py` read the logs of all 1,530 honest members, with 1,318 restarts. It also got copies of the lines that the power cut erased. It found no fork, no lost step, no block without its quorum, no crash and no honest ban or conviction. The run banned 79 attackers.
Its verdict `progress` fails, because it demands that peers finish, and we stopped them at step 150 of 185. Of the 1,194 honest members that were awake then, 1,173 had step 150. The other 21 were still catching up after their sleep.

The verdict `batches-once` held on the whole ledger of the first peer. `swarmgrad verify` found no fault in 193 folders, which were all the honest ones of the power cut and three archives elsewhere. In two archives it recomputed all 150 state hashes and all 79 bans. The task was `synthetic`, so the verdicts that need the checker's own task were not given.

The run also showed three weaknesses that lose no step.

- **Two of the three archives that slept stayed incomplete.** After 38 minutes one still lacked the aggregates of steps 13 to 28, and the other lacked 65 blocks. Two other archives held them, and the ordinary peers had probably pruned them. An archive seems to find so rare a holder only by chance, but we did not trace this. `verify` names the gaps.
- **A few sleepers came back slowly.** The 1,095 that resumed took 34 s in the median, 75 s for nine tenths and 522 s at most. Four more had been reading blocks for 159 to 463 s when the run ended, at one or two blocks a second.
- **Leavers stayed long.** They stopped after 36 s in the median, but a tenth needed over 176 s and one 974 s. beef7035 and dec90876 let a leaver go sooner, and have not run at this size.

## 1,000 peers beside format 6

**`far-attacked` makes 15.9 batches a second with a p99 of 102 s, and misses the aims of 20 and 60 s. Calm `far` makes 25.6, where we expected 30.** These runs are of ed2a91c3, at 8 bits. Each had 64 machines of 4 cores.

There was no time to take turns. So the two formats ran at the same time, on the even and the odd machines of 128 with one model of processor. We stopped format 6 after step 22, and calm `far` then ran on its machines.

| | Batches a second | Batches in a step | Median step, s | p99, s | Longest, s |
|---|--:|--:|--:|--:|--:|
| The limit under attack: 830 workers in crews of 10 | 33 | 1,000 | 30 | | |
| `far-attacked`, steps 2 to 30 | **15.9** | 980 | 59 | 102 | 109 |
| The same, steps 2 to 22 | 15.6 | 973 | 59 | 104 | 109 |
| Format 6 in 8c65cc67, steps 2 to 22 | 11.9 | 697 | 55 | 126 | 138 |
| The calm limit: crews of 9, at 2.5 s for a batch | 44 | 1,000 | 22.5 | | |
| Calm `far`, steps 2 to 10 | **25.6** | 1,000 | 39 | 44 | 44 |

Format 7 gains by counting more batches in a step, and its median step is longer. Format 6 counts only the batches of honest trainers, while format 7 also has the attackers' share computed. Calm `far` made 42 in an earlier release, on other machines, so crews cost it about two fifths. The first step, which the rates leave out, took 122 s in both runs of format 7 and 56 s in format 6.

| Seconds until an honest member... | Attacked, from step 6: half | 90% | Last | Calm: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| Has computed its update | 41.7 | 49.4 | 53.8 | 18.7 | 22.2 | 26.1 |
| Hears the plan | 54.4 | 54.5 | 54.9 | 27.6 | 27.7 | 28.9 |
| Has all slices | 57.4 | 58.3 | 59.6 | 36.2 | 38.3 | 39.7 |
| Hears that the step is committed | 59.2 | 59.3 | 60.1 | 39.4 | 39.5 | 40.8 |

Under attack a member trained for 59% of the time. A step took 4.3 s of the median member's processor and 8.1 s of the busiest's. In the calm run those figures were 46%, 2.8 s and 3.8 s. The machines were half idle in both. The slowest fifth of the members were 80% of the last tenth to compute under attack, and 92% in the calm run.

| Aim | What stands in the way |
|---|---|
| 20 under attack | The copies. From step 14 on, crews of 17 compute 20 to 22 batches each, which takes a slow member about 50 s. Such crews allow about 20 batches a second even if nothing else took time. Crews of 10 are too frail, since 47 of 90 failed in the first attacked step |
| A p99 of 60 s | The median is 59 s already. Step 5 took 109 s, because 31 of its 57 crews held trials and the others got 38 batches each. Step 16 took 83 s, when 2% of the honest froze and one crew failed |
| 30 when calm | The exchange among 111 crews takes 11 s, against 4 s among about 50. And the slowest member of each crew sets the plan's time, since calm crews have no spare member |

`tests/promises/check.py` found no breach in either run of format 7. The attacked run had 59 restarts, and banned 45 attackers and no honest member.

## Earlier runs of 1,800 peers

Format 6 was not run again beside these, so its figures are from other machines. **All of these runs on 640 cores but that of 2f36b78d sent 6 bits for each value,** which was the default for a while. It is now 8 again.

**They kept stepping, at 100 batches a second under attack and 106 with turnover.** The aims were 120 with a median step of 12 s, and 70. This is the case `collective`, with 4M floats and emulated home links.

| Run | Cores | First ring | Batches a second | Median step, s | Longest, s |
|---|--:|--:|--:|--:|--:|
| The limit | | | 330 | 5.4 | |
| Format 6, in release 0.3.0, by day | | | 28 | 50 | |
| With drawers, [twice](#the-first-runs-never-got-a-ring) | 320 | never | 0.25 and 0 | | |
| [Seeds from certificates](seeds-and-crew-sizes.md), calm. Step 3 never ended | 320 | 42 s | 30 | 60 | |
| With the new exchange and crews of 23, calm | 640 | 24 s | 118 | 15 | 17 |
| The same run, with attackers and turnover | | | 57 | 33 | 35 |
| With crews of 27 and slower blocks for seats: attackers, steps 5 to 13 | 640 | 50 s | 116 | 14.5 | 19.0 |
| The same run, with turnover and an amendment, steps 14 to 23 | | | 112 | 16.3 | 18.9 |
| The same run, also with a power cut and a lost site, steps 24 to 42 | | | 83 | 18.1 | 31.1 |
| **2f36b78d, with 8 bits: attackers,** steps 5 to 12 | 640 | 25 s | **100** | 16.8 | 23.0 |
| The same run, with turnover, steps 13 to 28 | | | **106** | 16.1 | 29.1 |

The limit adds three parts. Nine copies of one batch for each member take 1.8 s. Two vectors of 4 MB take 1.0 s on the mean uplink of 61 Mbit/s. Seventeen one-way trips take 2.6 s.
The last run took its first step after 38 s, and its first steps under attack were the slower ones. It had other processors than the run with faults, so the two do not show what 8 bits cost.
The run with faults had the source of 3fd4cdc7, with the change of 3b39c412. Its first step ended after 68 s. Twice the cores, a new exchange and larger crews came together, so we cannot say what each gained. A peer still had only about a quarter of a core.

Turnover sent 2% of the honest to sleep each minute, half of them without notice. The two runs ended after 29 and 16 such steps, before any sleeper returned. So they hid [what returning sleepers cost](#what-stands-in-the-way-of-70).

### Where a step's time goes

These are the medians of steps 5 to 28 of the last run, which had no fork and no honest conviction.

| Seconds until an honest member... | Half | 90% | Last | Last, in the worst step |
|---|--:|--:|--:|--:|
| Has applied the last step | 1.8 | 2.7 | 9.8 | 18.6 |
| Has computed its update | 5.4 | 7.6 | 12.8 | 17.5 |
| Hears the plan | 10.9 | 11.0 | 13.0 | 24.7 |
| Has computed its slice | 11.2 | 11.7 | 13.5 | 25.5 |
| Has all slices | 13.8 | 14.6 | 16.8 | 29.5 |
| Hears that the step is committed | 16.4 | 16.5 | 19.8 | 30.6 |

| Until 90% have the commit, a member... | Share of its time |
|---|--:|
| Hears of the try, applies the last step and computes its update | 31% |
| Waits for other crews and for the plan's block | 34% |
| Waits for inputs | 2% |
| Waits for slices | 15% |
| Computes its slice, and writes to its disk | under 1% |
| Waits for the others and for the step's block | 18% |

A member trained for 44% of the time, partly during the votes. Its uplink was 12% busy, with 13.2 MB in a step. The machines spent 37% of their time in the peers, 13% in the kernel and 0.2% waiting for a disk. The host took 5%, and 45% was idle.

A step took 2.3 s of the median member's processor, and 5.2 s of the busiest's. The run with faults has profiles of 20 members. The event loop and its system calls had 30% of their samples, the protocol 28% and the gradients 13%. Checks of BLS signatures were 13% of all. Six leaders looked much the same, and entries, votes and the proposal took only 8% of their samples.

**The last ones** to compute are mostly the slow machines: the slowest 14% were over half of the last tenth. Members that cannot punch a link are 12% of all, and 21% of the last tenth to have all slices. Thin uplinks made no difference. No step waits for the very last, because its crews have members to spare.

### What stands in the way of 12 s

| Cause | Seconds of a step | What could remove it |
|---|--:|---|
| Crews of about 30 compute 33 batches each | 7.6 | Smaller crews compute in 2.5 s. But they need [more messages, and a closing in nearly every step](seeds-and-crew-sizes.md#fewer-and-larger-crews) |
| From 90% of the updates to the plan | 3.4 | A block takes about 2 s, and a tick may be in its way |
| Slices reach everybody | 3.6 | Uplinks are nearly idle, so this is trips and processor time. We did not trace it further |
| From 90% having stored them to the commit | 1.9 | Collecting `Stored`, and a second block |

A silent leader costs another 5 to 10 s. In the run with faults, seven of 171 blocks needed a second round.

### Faults

| Fault | What happened |
|---|---|
| An amendment of the learning rate | It took effect 58 s after the ledger had it. Every member announces its consent and later takes it back, which filled 13 blocks. Steps took 15 to 18 s meanwhile |
| A power cut on 10 of the 80 machines, with unsynced writes lost, and a restart 30 s later | The next steps took 24, 31 and 21 s. The 185 honest peers that started again resumed after 19 s in the median, and 52 s at most |
| 16 other machines cut off for 110 s | Four steps took 26 to 31 s, and counted 1,331 to 1,800 batches. Their members had seats again about 25 s after the links came back |

We checked the logs of all 1,530 honest members. Their 60,718 applied steps show one state hash for each of the 42 steps. No honest member was convicted, banned or crashed, and 79 attackers were banned. No restarted peer resumed before the last step that had been committed at its start. All 1,249 honest members that had not gone to sleep were within two steps of the end. One member's ledger passed `swarmgrad verify` up to the replay of its aggregates, which we had not copied. No peer kept an archive.

**One weakness remains.** A member that has vanished loses its seat after one or two ticks, but is dealt into crews for six. So members of the lost site were still in the crews of three steps that opened after they had gone.

### A day of ten minutes

This run, of 97ab7183 with archives on every peer, is a test of safety. Each minute a tenth of the honest went to sleep, half of them without notice, and each came back after 200 s.

| Steps | Batches a second | Longest step, s |
|---|--:|--:|
| 5 to 12, with attackers only. The first ring came after 25 s | 113 | 18 |
| 13 to 19, while a third fell asleep | 64 | 51 |
| 20 to 31, while as many came back as went | 21 | 47 |
| 32 and 33, once nobody went | 89 | 21 |

It stayed safe. All 73,596 applied steps show one hash for each of the 33 steps. No honest member was convicted, banned or crashed. None of the 1,153 restarts resumed behind its own last step or the swarm's, and they took 19 s in the median and 201 s at most. `swarmgrad verify` found no fault in three archives, two of them of members that had slept.

It was slow, because up to four fifths of a try's crews failed. Vanished members stay in crews for a minute, and nearly every try called for a new ring. Those rings needed 14 to 19 signers where 11 would have done, since only late and incomplete certificates gave their seeds. That used up most of the members that their crews could spare.

### What the runs between showed

| Seen | Cause | Cure |
|---|---|---|
| With 130 crews on 320 cores, step 2 took 5.8 s of a member's processor, and step 3 never ended | Overdue columns were widened, which added to the load that had delayed them | The exchange puts widening off while parts arrive, and there are fewer crews |
| Blocks held up to 112 single presences, and checking them took 17% of the samples | A voter asked others to carry its presence while it was saving a block | It now waits 5 s first |
| Under turnover, all slices were stored 12 s before their step's block | Blocks for seats came too quickly for any leader to collect a quorum | [They wait longer](seeds-and-crew-sizes.md#blocks-for-seats) |

## Earlier runs of 1,000 peers

**`far-attacked` made about 14 batches a second at 6 bits.** It ran on 64 machines of 4 cores. A batch takes 1.5 to 2.5 s. The scenario was made for 16 steps and not 30, so about five members were killed in each step and not two.

| | Batches a second, from step 2 | From step 6 | Median step, s | Longest, s |
|---|--:|--:|--:|--:|
| The limit: 830 workers in crews of 10, at 2.5 s for a batch | 33 | | 30 | |
| Format 6, in release 0.3.0 | 14 to 16 | | | 63 to 87 |
| The smallest crews, 10 steps | 12.4 | 11.9 | 63 | 85 |
| **Crews with spare members once misses are common,** 11 steps | **14.3** | **15.4** | 59 | 108 |

| Seconds until an honest member..., from step 6 of the second run | Half | 90% | Last | Last, in the worst step |
|---|--:|--:|--:|--:|
| Has computed its update | 41.1 | 48.2 | 56.4 | 62.5 |
| Hears the plan | 56.3 | 56.4 | 56.8 | 72.0 |
| Has all slices | 60.1 | 60.7 | 62.4 | 78.4 |
| Hears that the step is committed | 62.1 | 62.3 | 63.1 | 78.8 |

A member computed for 56% of the time, waited for slower members and the plan for 34%, and for the exchange and the step for 9%. The machines were half idle. The slowest fifth of the members were 92% of the last tenth to compute.

**The copies stand in the way.** With the smallest crews, 12 to 46% of the crews failed in each attacked step. Every step then waited for its deadline, about 20 s after nine tenths had finished. With spare members only one of seven steps did, but a crew then has 17 members or more, and computes 20 to 24 batches. No size between was tried.

Two single steps are slow. The first takes 115 s, because the few crews of the hashed ring get 40 batches each. And when 28 of 51 crews held trials, the others got 40 too, which made the step of 108 s.

Both runs had no fork and no honest conviction.

## The first runs never got a ring

This is how things stood with drawers. [Seeds and crew sizes](seeds-and-crew-sizes.md) has what replaced them.

**They hardly stepped, because they never got a shuffled ring.** We ran the case `collective`, with 4M floats and emulated home links, on 80 machines of 4 cores. Their links are tunnels that use the same cores, and their processors can differ by a factor of two. Attacks and turnover were to begin at step 6, so both runs were calm.

| | Step | Batches a second |
|---|--:|--:|
| The limit | 5.4 s | 330 |
| cec6717e, stopped after 330 s | 231 s, then 81 s, with 40 batches each | 0.25 |
| 6ff59954, stopped after 340 s | none | 0 |

The second run spent all its time on blocks, so its table shows the phases of a block. The times are medians over blocks 3 to 26, counted from the first news of the block before. Only the last row is read directly from the machines' clocks. The others add a member's own marks to the time when it committed the block before.

| Seconds until a member... | Half | 90% | Last | Last, in the worst block |
|---|--:|--:|--:|--:|
| Has a proposal | 2.7 | 3.0 | 4.5 | 10.2 |
| Has prevoted | 3.1 | 3.3 | 4.7 | 16.1 |
| Has precommitted | 10.1 | 10.2 | 10.7 | 26.1 |
| Has the commit | 10.6 | 10.7 | 14.4 | 27.1 |

| Share of the machines' processor time, over those blocks | |
|---|--:|
| Computing in the peers, none of it for training | 22% |
| In the kernel, which includes sending | 10% |
| Waiting for a disk | 0.1% |
| Taken by the host | 10% |
| Idle | 57% |

**The members mostly wait, for a quorum of prevotes.** That takes 7 s of each 10.6, and 22 of the 24 blocks needed a later round. We have not traced why the first round's prevotes make no certificate in time. The leader may be busy with the members' single entries, or relays may hold back their sums. Most blocks of the first run passed in their first round, and took about 3 s.

**The last ones are on busy machines.** The busiest fifth of the machines held 54% of the last tenth to commit. NAT, thin uplinks and long delays were no more common among those than among all. This tail takes 3.7 s, but no block waits for it.

### What stood in the way

| Cause | How we knew |
|---|---|
| The first seed needed all of f + 1 = 271 drawers | No call of either run succeeded. Four of them got 230, 258, 261 and 247 draws |
| A block took 222 announcements, and most did not make a member ready | After 16 blocks with 1,957 announcements, 619 members were ready |
| The first round failed | The table above |

We had guessed that processors would be the limit. Even the busiest machine was idle for 16% of the time. A simulation of 600 members got its ring at block 3, so the simulator does not show these faults at that size.

### Why those three faults happened

**Shown by the run's marks: the first round's leader is buried.** It proposes about 1 s into the height. If it gets its own prevote certificate at all, that is after 4 to 11 s, and it often commits last, up to 10 s after the median member. Its wait is a quarter of the patience, so the others must give up at about 4 s. That patience hardly grows, since it is learned only from the proposal to the commit of the round that succeeds.

**Inferred: announcements bury it.** Every member that is not ready sends one to every leader, through five collectors. That is 6,000 to 9,000 statements for a block with room for 222, and the votes queue behind them. Here an Ed25519 check takes 0.11 ms and a draw 2 ms, which a leader that has proposed still pays. Since 99367f3b a leader also spends a quarter of the patience before it proposes. Nobody profiled a real leader.

The simulator has no processor time, which is why it showed nothing. For the next table, a leader read its messages in turn, at their measured cost. That was doubled for slow machines, and for entries also scaled up to 1,800 members. Each row is one run of 440 members of the `collective` case, on the grid.

| | Submissions that leaders read in blocks 2 and 3 | Of 67 draws, in the ledger after each block | All are ready at block |
|---|--:|---|--:|
| All announce at once | 1,098 and 615 | 33, 54, 65, 67 | 8 |
| They draw lots | 300 and 181 | 34, 55, 59, 67 | 9 |

Members that are not ready now draw lots for each block, if there are more of them than it has room for. This changes nothing below 633 members. **It cuts the leader's reading, but it is not shown to mend the first round.** No first round failed in either row. One did among 400 members without lots, when a single large crew was training too.

**Shown in the simulator: draws are not lost, but late.** A leader proposes when its wait is over, with whatever it has read. That was about half of the missing draws, and the rest must be sent again to the next leader. Five or six such blocks leave 10 to 40 of 271 if each takes 30 to 45%. The lots did not change this. The simulated call only just succeeded, in its closing.

**The 619 ready members are only partly explained.** The blocks held 122 announcements on average, probably since their leaders had not read enough to fill them. A block that is not full takes whoever came first, and not whoever has waited longest. In the run of 400, one such block had 48 announcements, and 24 were from members that were ready already. Three more causes can be read in the code, and none was seen:

- A member announces itself before it has timed a batch, and then goes to the back of the queue.
- A member stops being ready if no block shows it for six ticks. Certificates hold the fastest two thirds, and the others' presences wait behind the announcements.
- Silent drawers, and the silent members of a failed try, must announce themselves again.

The run's blocks would decide between these, but they were not kept.

## 100 peers on home links, under attack

This is the case `home-attacked`, with 10M floats, on one idle machine of 32 cores. The two commits ran in turns.

| | Batches a second | Median step, s | p99, s |
|---|---|---|---|
| The limit of the links alone: two vectors on the mean uplink, or one on the slowest, and the mean gradient | 42 | 2.4 | |
| 8c65cc67, format 6 | 9.86, 10.62, 10.12 | 7.8, 7.5, 7.6 | 15.8, 11.0, 12.0 |
| 638818f6, format 7 | 7.39, 7.83, 6.59 | 13.2, 11.6, 12.8 | 21.4, 18.9, 28.4 |

Format 6 counts only the batches of honest trainers, and format 7 counts up to 100 in a step. The next two tables are of format 7's first run, for steps 4 to 20.

| Seconds until an honest member... | Half | 90% | Last | Last, in the worst step |
|---|--:|--:|--:|--:|
| Has applied the last step | 0.8 | 1.2 | 1.8 | 4.6 |
| Has computed its update | 2.5 | 3.0 | 3.2 | 4.8 |
| Hears the plan | 4.8 | 4.8 | 7.7 | 17.2 |
| Has its column's inputs | 6.0 | 6.8 | 8.1 | 17.2 |
| Has all slices | 12.1 | 12.7 | 13.3 | 22.0 |
| Hears that the step is committed | 13.4 | 13.6 | 14.8 | 22.5 |

| Until 90% have the commit, a member... | Share of its time |
|---|--:|
| Hears of the try, and fetches and applies the last step | 6% |
| Computes its update | 12% |
| Waits for other crews and for the plan's block | 29% |
| Waits for inputs | 8% |
| Waits for slices | 31% |
| Computes its slice, and writes to its disk | under 1% |
| Waits for the others and for the step's block | 14% |

Uplinks were 29% busy, with 28 MB in a step. So here too the members mostly wait, and the cure is in how they coordinate. We did not record who was last in these runs. Among 24 peers, the 14% that cannot punch a link were a third to over half of the last tenth in each phase.
