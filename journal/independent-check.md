# An independent check of the promises

The simulator's invariants and the report's `violations` share their code and their assumptions with the peers.
So the checker in `tests/promises` was written from the promises and the manual, without reading `protocol`,
`node` or `numeric`. Those were opened only afterwards, to place the edits for the broken builds.

## A log is only what a peer says

An auditor that signs without computing leaves perfect logs and a perfect ledger. With that build, `verify`
passed every folder, and so did every check of the logs.

The answer was a task of the checker's own, which notes the process, the seed and the hash of the parameters
for each gradient that it is asked for. An audit is one seed asked for by two peers. The broken build then
failed on 39 of 40 steps. Step 1 passed because every peer repeats one calibration batch as its self-test, which
looks like an audit. Without those seeds it fails on 40 of 40.

`verify` also passes a build whose auditors attest tiles unseen, as docs/verifying.md warns. Recomputing the
tiles from the archives found 40 wrong ones among 318.

## Two-thirds, without knowing the faults

The obvious check is that nothing commits while a partition leaves no quorum. It needs the fault schedule, an
allowance for a block in flight, and shared clocks, and logs from a cluster have none of these. The checker
counts instead, for each block, the members who *could* have voted: those who logged a precommit, those who were
at that height in time and logged no marks, those whose log may be lost, and all attackers. A gap in the logs
can hide a breach but cannot invent one. With a majority for a quorum, 30 of 51 blocks failed.

## Power cuts on one machine

SIGKILL loses nothing in the page cache, so it cannot show a missing sync. Two ways were considered:

- Trace the calls, and check that a sync comes before each `applied`. That needs to know which file matters,
  and never runs the recovery. It was not built.
- Preload a library that copies a file or a folder's listing aside when it is synced, and rebuild each home from
  those copies. It is 65 lines of C, knows nothing of the product, and is as harsh as POSIX allows.

The second drops all unsynced writes. It does not try keeping some of them, as a real disk may.

## What it found

- With `synchronous = NORMAL` the test passed for the wrong reason: `export` hung for 10 s and reported "locking
  protocol". The cause was a WAL that held only its header, beside an empty `-shm`. A sound build leaves the same
  files if power fails just after a WAL is created. The peer recovered, but `verify`, `export` and `status` could
  not read the folder. The broken build now uses `OFF`.
- After `corrupt-disk` a peer finishes, but `verify` still fails its folder. The trial was first relaxed to allow
  damage until `join --repair`, which only hid a disk that never heals. It is strict again, and a peer hashes its
  packs at each start.
- An archiving owner sent its tile before saving it, so a kill could lose the only copy of a committed tile's
  inputs. The archived trials had swapped their restart for a freeze to avoid that. They now have both, and the
  owner saves first.
- Allowing every swarm 17 blocks for a change of seats let `two-thirds` choose among stale lists of members.
  The allowance now grows with the swarm, as the delay does, and is 3 blocks in the trials.
- A peer that is killed can lose a tile's inputs, fail a later challenge, and be suspended from owning tiles.
  That is no ban, so `check.py` only remarks on it.

None of the five promises was broken. Besides the ten trials, 18 random schedules were run once, with 7 to 10
peers and one of 11 kinds of attacker. Each had 14 overlapping kills, freezes and partitions and one harmed
disk, and 12 to 52 restarts. All kept every promise.

## Tests that were changed after they failed

Each change was undone or attacked with a broken build, to learn whether the test or the system had been wrong.

| Change | At fault | Evidence | Now |
|---|---|---|---|
| The slower download got an archive | the system | Without one, downloads over 19 and 37 steps catch up. One over 85 steps began six checkpoints in 370 steps and finished none | The first form is back as an expected failure |
| The memory test got slow links | the test | Over 1,400 steps on fast links, the count is a sawtooth between 1,880 and 2,784 objects, and drops each minute when served requests are forgotten | Both speeds run, and both catch a leak of two objects a step |
| The latency test excused auditors | the test, while small swarms had such auditors | Under 32 voters nobody is excused now: 10 of 10 in 12 runs | It demands all 10 again |
| The ledger fixture took seed 1 | the test | With seed 0 every peer was drawn, so there was no undrawn auditor to forge. Seeds 0 to 9 pass now | Seeds 0 and 1 run |
| Repeatability ignores `seconds` | the test | It comes from the real clock. The protocol logs it, and asks only whether it is zero | Kept |
| `relapse` ignores junk | the fault's trigger | It raised on an attacker's bytes that an honest peer relayed. The same votes trigger it, and the nine broken builds are still caught | Kept |
| A whole ledger that the rules reject is an error | the system, and it was fixed | The old test demanded the cut that erased sound ledgers. The new one damaged only the last block | Any height again |
| The veto reaches one step back, and a wary swarm benches | neither: [the policy](audit-policy.md) changed | A window one step wider is caught. The bench's length was imported, so any length passed | The length is pinned |

Keeping a checkpoint for a slow newcomer was not built, and [it turned out to be needless](checkpoints.md).
Packs are pruned oldest first and `verify` relies on that,
so keeping one means keeping all later history, beyond the owner's budget and at a stranger's request.

A test with one hung leader among 10 peers once lost a round for want of an audit note, and passed after the
leader draw changed. Over 30 seeds and the 10 steps after the hang, 4 of 300 steps lost a round that way. Each
time no live peer had been drawn, which has a chance of 0.6^9, or 1%. No drawn auditor failed to report.

The same seeds showed something worse. The new draw keeps a silent peer eligible for 12 blocks, so the hung peer
led again and cost another timeout. That test failed on 3 of 30 seeds, and the test of waiting for the dead on 4.
Both pass on their committed seed. A trial change to the pacemaker skipped, without a timeout, a leader that had
already timed out and had not been seen since. It left 0 and 2 failures, the two being a first timeout, and passed
300 schedules. It became 4196d1b.

## Looking ahead broke the check, and no promise

`trains-on-state` demanded that every gradient be computed on published parameters. Once peers computed ahead,
`churn` failed it on a busy machine. In that record six peers each computed their own batch of step 11 on a
preview, block 10 committed empty four seconds later, and all six computed the batch again on the published step
10. No audit had used the preview.

Excusing unpublished parameters would have passed a peer that sends such a gradient. So each note is now tied to its
step and batch through the run's seeds, and three things are asked: that a contributed gradient was last computed
on that step's parameters, that other parameters serve only a peer's own next batch, and that archived inputs match
byte for byte. The first is stricter than before, which accepted any published step. It cannot see a peer that
computes again and still signs the old gradient. The last can: 18 of 288 inputs failed on such a build.

Four attackers (`stall`, `twin-blocks`, `false-reports`, `cry-wolf`) caused no discarded gradient in 60 steps each, so
a trial could have passed without one. A build in which nobody votes for every eighth step gives 18 in 24 steps.

Two broken builds had stopped applying when the auditor and the court were split up. They say so when run, and
were moved.

## A second review of changed tests

The fault that flips a float was changed to spoil a preview too. Each version ran 200 schedules with that fault
made common, and it was drawn in 142.

| Fault | Code | Noticed by the peer | Schedules that fail |
|---|---|---|---|
| before `Apply` | 85ecfec | 118 | 0 |
| before `Apply` | with previews | 59 | 50, each for a flip in a buffer that is swapped out. All hold the published hash |
| the new one | with previews | 111 | 0 |
| before a preview, and left there | with previews | 97 | 17, of which 2 ban an honest peer |

So the new fault is as strict as the old. The last row is harsher than either: if the proposal fails, the peer goes
on with parameters that changed after their hash was taken. In both bans it audited with them, accused an honest
peer, and was banned for a false accusation.

Three tests had become looser than their reasons required. One bounded the mean step in place of each step, one
was content with any hoarder's suspension in place of every one's, and one imported the wait that it was meant to
bound. The strict form of each passed.

The test of cases at a slow run's end first demanded that both false accusers be banned. On 6b8772e only one
accusation reached the ledger in its three steps, so the other left no proof. It now demands a ban of exactly those
whose case was opened, and of at least one. The test had been wrong.

The new `local_steps` trial first used `drift`, and failed for want of a ban. With local steps a bit-reproducible
task has the ordinary thresholds, so `drift` was rightly suspended instead. The trial uses `sign-flip`.

`effort` has no broken build in the suite, since the sound package refuses to read such a ledger. With the wait cut to
one block in both, it failed on 6 of 36 observations.

## The last check

On 34ca600, each run once: all 31 tests in `tests/promises` passed, and so did 10,000 schedules and the two runs of
real peers in [Recovery](recovery.md#what-faults-cost). One aim was missed. The simulator has a restarted
peer back in its second step, but it gives a replayed step a millisecond and a gradient 0.2 s. Real peers with
steps of 0.14 s needed four to six.

On 03f0ea8 all 39 tests in `tests/promises` passed, run once. So did 42 random schedules of real peers, 24 on b437a0b
and 18 on 5750e0d, on a machine with several times more work than cores. Each had 7 to 14 peers, one of 18 kinds of
attacker, 170 steps, 12 overlapping kills, freezes and partitions, and an old, an empty and a damaged disk. Eleven had
checkpoints of three stripes. They hold 661 restarts and 294 discarded gradients. In 17 of them an honest peer was
suspended. The one such case that was read was an owner that had restarted and then failed a challenge.

Auditing and planning changed again after that. On 2c87706 the 39 tests and six more such schedules passed.

On 89c76ef a third model ran the 39 tests and 33 more swarms, 21 of them with 29 to 40 peers, so that 10,238 of
18,549 archived tiles covered two rows. No promise was broken, but `tile-audit` failed once, as the next section
tells. Honest peers were suspended in 9 of 32 schedules, in every case that was read as owners that had not answered
a challenge.

One fix followed, to the [ration](waiting.md). On 42c408a a fourth model ran ten more schedules, of 7 to 35 peers, and
no verdict failed. It found that a voter who redials every other block escapes the ration: in the simulator it was
served 1,017 MB in place of 350, with no effect on the steps. That is not fixed.

## Wrong tiles that an ally attests

With 6 allied `bad-tile` attackers among 40, step 1 committed two wrong tiles, each with an ally among its two possible
attesters. The shift held, and all six were banned by step 4. `tile-audit` then demanded that every committed tile be
right. The suite's single attacker had no ally, so it never met the case.

The verdict was wrong. A tile is audited by one drawn peer, who may be hostile, and the second audit exists for that
case. What is promised is that no tile goes unaudited, that the shift is bounded, and that each lie risks the role.
To keep every wrong tile out, most of a column would have to recompute each one.

Excusing every attacker's tile would have passed auditors that do not look. So a wrong tile is excused only if its
owner is hostile, at most two other members of its column were drawn, and one of those is hostile. A new verdict,
`no-free-lie`, bounds the wrong tiles of owners that are never banned.

| Build | Six attackers among 40 | `tile-audit` fails | Wrong tiles of owners never banned |
|---|---|---|---|
| sound, 12 runs | `FriendlyTile` | never | 0 to 18, of 8 to 38 committed. Four to six were banned |
| auditors pass tiles unseen | `bad-tile`, 20 steps | 81 of 776 | over 50 |
| no second audits | `FriendlyTile`, an earlier form | never | 79 in 64 steps |

`FriendlyTile` lies only where an ally can attest, so only a second audit can catch it. At first it showed its inputs at
once. Vetoes then kept some lies out, and one run in ten committed a single wrong tile, so the trial could have missed
its case. Now it shows them a block late. The 12 runs committed 242 wrong tiles and banned at 36 different heights, or
one in seven. At that rate 50 in a row pass once in 2,000 tries. The bound is loose by necessity: it catches second
audits that are missing, and not ones that are merely rarer.

## Overlapping faults on separate machines

Earlier runs on separate machines got only `verify` and the verdicts of logs. The largest, on 89c76ef, had 1,000 peers
on 39 machines, a restart of all, a power cut on a tenth, and an even and a one-way partition. It broke no verdict. Its
first step came 33 s after the restart, and 20 s after the even partition had healed.

Three runs of three swarms each, on a3318f2, 17477c9 and 4bc0e30, overlapped the faults. Each `events.jsonl` was a link
to a disk that kept its writes, so a power cut could not erase what a peer had claimed. A lost disk was moved aside, so
that its archived tiles could still be checked.

The first run broke no verdict. In the second, the swarm with two newcomers failed two, both by the recording's fault.
It had linked only the founders' logs, and so lost the newcomers' first ones.

| Verdict | Failed | Cause |
|---|---|---|
| `only-ahead` | 251 of 309 | Without a newcomer's log, its batches were unknown. Others had audited them exactly 251 times. With its later log, none failed |
| `two-thirds` | 1 of 608, once that log was added | The block's certificate has 17 of 24 signers. The two that no log explains are the newcomers |

The third run had the same scenarios and faults as the second, with newcomers recorded, and broke no verdict. Honest
peers were suspended in 6 of the 9 swarms. In the second and third runs the reason was always an unanswered challenge.

Timeouts, serving, sync, routing and the rules of trials then changed, so a model that had written none of it repeated
the check on 2c94f49. The third run's schedule was kept, except that power was cut on the two sites 1 s apart and came
back some seconds apart. A second schedule aimed at what had changed: paced gradients, and attackers that are silent,
late, greedy or claim to be far ahead. Its faults included an even partition, a slow link, and a power cut on one site while
the other was frozen. Neither broke a verdict, and `verify` passed on all 314 honest folders. Honest owners were suspended 18 times:
15 on machines that lost a disk or went back to an old one, and 3 on machines that were only killed or frozen.

Each row below is one run on 12 machines. Its swarms had 132 peers; from 9a36fdc on, 144; 24 with joins; 24 with 2.2M floats; and
from e89cee5 on, 24 with unpaced gradients. The last three rows share [one schedule](#overlapping-faults).

| Commit | Steps | Restarts | Attackers banned | Longest step, s | Honest owners suspended | Broken |
|---|---|---|---|---|---|---|
| 2c94f49, first schedule | 300, 600, 300 | 283 | 15 of 25 | 40 | 7 | none |
| 2c94f49, second | 260, 420, 280 | 210 | 12 of 25 | 22 | 11 | none. The last swarm ended 150 s into the 190 s of faults |
| 9a36fdc | 240, 240, 460, 260 | 489 | 33 of 46 | 19 | 11 | [archives had gaps](#archives-had-gaps). The last swarm ended only 4 s after the faults |
| e89cee5 | 240, 240, 460, 320, 640 | 525 | 34 of 49 | 20 | 17 | none |
| 73f9127 | the same | 525 | 34 of 49 | 21 | 28 | none |

A run on 878e643 was cut short, because that commit was replaced. Its logs were copied while two swarms ran, so they
end about a second apart. For those two, `progress` failed, and so did `two-thirds` on their last one and three blocks.
The checker takes logs on a sound disk to be complete, so a record must be taken after the peers have stopped.

Two fault tests were changed when a new run format drew other leaders. Each still fails on a broken build: the memory
test on a leak of two objects a block, at both speeds, and the test of a rebuild with 7f6b4a0's fix undone.

## Archives had gaps

A model that had written none of the code listed the promises again, and found one that no verdict covered: a founder with
`--archive` has every step. On 9a36fdc, with 12 machines and overlapping faults, 28 of 106 archives with unharmed disks
lacked 1 to 13 steps in a row. Each had fallen behind, and had caught up by a checkpoint like any peer. `verify`
passed them, since it names such steps and does not count them as a fault. No other verdict broke.

| Fix | Outcome |
|---|---|
| An archive never jumps while aggregates still come | not built. A start always loads the last checkpoint, so a kill while catching up would leave the gap, and a slow archive would stay out for longer |
| It jumps as before, and then fetches what its ledger names and its disk lacks | built. It changes nothing for other peers, and a restart finds the gaps again |

The same faults on e89cee5, with a fifth swarm added, left no gap in 122 archives. In the swarm of 132, nine of those had
jumped, and the 27 archives that lost a disk or got an old one were whole again too.

The manual also promised an archive every ban's exhibits. Both runs kept that, in 2,440 observations. But in the simulator
an archive that is killed just after it saves a ban's block never asked for them. Commit 6bc31ef fixed that, and
made `archive` demand the exhibits.

The same runs were the first on separate machines since a large swarm left a wrong slice's tiles to jurors and archives.
Among 144 peers with four archives, each of 24 such bans could be repeated on 23 to 34 honest disks. Honest owners were
suspended 7 and 13 times there, against 3 and 0 among 132 archives, which have their tiles' inputs on disk.

## The last commits

Another model that had written none of the code repeated that schedule once on 73f9127. No verdict broke. The logs do not say whether
an archive needed a second attempt for any exhibit, so the evidence for retries is the `lost_exhibits` trial and the simulator.

The large swarms were slower than on e89cee5: at the last fault they had reached steps 101 and 107, against 152 and 146. Peers used
about 60% more processor time for a step. The machines are the likely cause. The task's own time, which no commit had changed, was up by
about a quarter, and the rise for a step ran from a tenth on one machine to double on another. On one busy machine, 12 archiving peers
took 25 to 27 ms a step on 9a36fdc and 23 to 30 ms on 73f9127, in three alternating runs each.

Previews are now written past the cache, and hashed from a copy. Four builds of the kernels, 13 lengths, both optimizers and 16
alignments, on three threads at once, gave the same hashes and moments as steps in place, and as 9a36fdc. Each hash matched the memory.

Two tests in `tests/protocol/test_exhibits.py` had been narrowed, before their commit, to count only the archive's own requests.
That was right: all the other requests come from the two banned attackers, whom the simulator keeps running. Twelve faults were put into the
search and the retries, and the two tests caught nine.

| Fault that the whole file missed | Why |
|---|---|
| The search stops at the first page that holds a ban | no test had two bans on separate pages |
| An exhibit is saved again and again after it has come | no test counted saves after a success |
| The pause stops doubling at 320 s | the test watches for 21 minutes. A cap of 160 s is caught |

The narrowing hides none of them, and the code has none of them. The tests were then widened to catch the first two.

On 73f9127 no verdict broke, 34 bans were repeated, and 28 honest owners were suspended. One more fix to juries followed, so another model
repeated the run on 0f08ae9. It also held back exhibits for 10 to 31 blocks in the simulator, and the old and
new rules gave the same bans at the same heights.

## Two failures under load

With 14 test workers on 32 cores, two tests failed once each.

- `striped_disks` had found a real fault: [a restarted download waited 13 s for a silent source](download-timeouts.md). The trial is unchanged.
- The test of the visitors' share was wrong. With a quarter of a core or less, the visitors never use up their fifth of a processor, so the queue
  that it waits for never forms. Pinned beside three busy loops, it failed every time that we tried. Its clock now stands still while the handler is
  preempted, and it passes beside twelve. Another model broke the code in 12 ways, and the old and new tests caught the same eight. The
  order and pace of turns were among the four that both missed, and now have a test of their own.

## Handovers, and a replaced test

Another model that had written none of the code repeated the schedule once on aeb2a5d, and added eight swarms whose machines lost power as a
crowd of newcomers was seated. No verdict broke. The second needed two changes to the recording scripts. The ledger numbers
newcomers in the order that they join, so its news had to be renamed after their folders. And the launcher never restarts a peer that was told to
leave, which broke `progress` in a rehearsal.

It also ran 321 simulated swarms of 4 to 13 peers: with one to three that could be dialled, or with forced redraws and a member that came and went, or
both, while under a third were dead or hung. Each made six steps within 15 s.

`tests/faults/test_downloads.py` was not as strict as the test that it replaced, which fails on aeb2a5d. That test had a checkpoint of two pieces,
so a process never times the three blobs that the new rule asks for. The new tests have six pieces, and allow 3 s for a last one where the old allowed 2 s.

| Answers lost for one of two pieces | Seconds to catch up on a4ab139 | On aeb2a5d |
|---|---|---|
| the first | 0.2 | 2.1 |
| the first two | 0.5 | 21.4 |

## After the last fix

A further model repeated both runs once on 1826220. No verdict broke. Among the 144, 15 honest owners were
suspended, against 6 on aeb2a5d. In the other four swarms it was 3, against 8. The longest step at a handover was 28 s, against 18.

The replaced test is back, byte for byte as on a4ab139, and no test was loosened. The two cases above now take 1.1 and 2.6 s. The price is one more copy
of a lone blob from honest but slow sources, for at most the first three blobs of a process:

| Each source's upload, MB/s | Copies of a last piece of 4 MiB on aeb2a5d | On 1826220 |
|---|---|---|
| 3 | 1 | 2 |
| 1 or 0.6 | 2 | 3 |

The time to catch up was the same, but the simulator does not limit downlinks. Readers of a ledger whose writer ran at full speed and was killed
14 times failed in none of 71,550 reads. On aeb2a5d they failed 49 times.

Another model repeated both runs once on faa6853, which caches the coming voters. No verdict broke, and the figures follow. It read the
change and found no new behaviour: the result depends only on a view's state and on `redraw`, and the one caller does not alter it.
In the five swarms 16 honest owners were suspended, against 18. The longest step at a handover was 31 s, against 28, with two rounds that timed out.

### Overlapping faults

Five swarms of commit faa6853 ran once, together, on 12 machines with 4 cores each, in two sites 30 ms apart. No verdict
was broken. Each machine ran a twelfth of every swarm with `benchmarks/swarm.py run`, so each fault struck all five. Near the
end of the faults the median machine was 84% busy. Times are rough, since the virtual machines differed in speed.

| Fault | Seconds from the start |
|---|---|
| one machine's peers are killed | 22-30, 33-34, 189-195 |
| they are killed, and return with empty disks | 56-58, 165-167 |
| they are killed, and return with their disks of second 33 | 101-103 |
| they are frozen | 26-44, 108-122, 171-185 |
| one machine loses power | 39-47, 78-84, 175-183 |
| all lose power, and one site returns 5 s before the other | 140-148 |
| two machines hear the others, but are not heard | 51-66 |
| an even partition | 74-91 |
| two machines are cut off, and then two others | 112-128 |
| one machine loses 3% of its packets | 42-86 |
| one disk is limited to 200 operations a second; one is full | 68-96; 98-118 |

Three more peers had a corrupted or truncated disk. Both large swarms had peers behind NAT, and two swarms had slow peers.
Logs were written where no fault reached them. Once the peers had stopped, `verify` and `export` ran on each honest folder, and the
checker was given their output, the logs, the task's notes and the archives. The scripts that struck the machines and gathered the record
are not in this repository.

The swarms with 20,000 floats ran the checker's task, so they got the verdicts on gradients. The archived ones got those on tiles and
slices too. `no-free-lie` was untried, because no wrong tile was committed in them.

| Peers | Floats | Gradient, s | Attackers, banned | Steps | Restarts | Longest step, s | Honest owners suspended | Verdicts broken |
|---|---|---|---|---|---|---|---|---|
| 132, archived | 20,000 | 0.3 | 19 of 13 kinds, 13 | 240 | 197 | 21 | 3 | 0 |
| 144, with four archives | 20,000 | 0.3 | 21 of 10 kinds, 16 | 240 | 217 | 22 | 9 | 0 |
| 24, archived, with two joins and a leave | 20,000 | 0.15 | 3, 2 | 460 | 37 | 18 | 0 | 0 |
| 24, archived | 20,000 | unpaced | 3, 1 | 640 | 36 | 18 | 4 | 0 |
| 24 | 2.2M | 0.2 | 3, 2 | 320 | 37 | 19 | 0 | 0 |

- `verify` passed on all 301 honest folders, and repeated each of the 34 bans. Of the 15 attackers that stayed, `hoard` was suspended
  for unanswered challenges, and the other 14 were of kinds that leave no proof.
- All 122 honest founders with archives and unharmed disks held every step and every ban's exhibits.
- Among the 144, each of 12 bans for a wrong slice could be repeated on 23 to 36 of the 123 honest disks, always including the four archives.
- Each suspension was for an unanswered challenge. No honest peer was evicted.
- Among the 132 the longest step spans the loss of all power. In the other four swarms it spans the even partition.
- Every swarm trained for at least 90 s after the last fault.

### Power cuts at a handover

Eight archived swarms of the same commit ran once on 4 machines with 8 cores each, in two sites 30 ms apart. Each had 4 founders, or 7 with
one attacker. At step 3 came 12 to 21 newcomers, of whom a third, a half or all were behind NAT. In two swarms a founder then left.

The swarms started one after another. Within a block of a crowd's seating, the peers were killed and their machines lost power: all four machines
six times, and one site twice. Each cut also struck the earlier swarms. After one cut a site returned 6 s late, and after the last one a machine
was cut off for 12 s.

| Honest peers | Restarts | Attackers, banned | Longest step, s | Honest peers suspended or evicted | Verdicts broken |
|---|---|---|---|---|---|
| 168 | 635 | 4, 2 | 31 | 0 | 0 |

- In four swarms, founders came back with the block that seats the crowd, and newcomers without it. The reverse, in which the new voters go on
  alone, did not occur. Only the simulator has that.
- The longest step was in the swarm whose crowd was seated at the last cut. It took three blocks without a step, and ended 22 s after the
  cut-off machine was back, since two rounds each took about 10 s to time out.
- The next longest took 20 s. It came after the first restart of the swarm with all its newcomers behind NAT, and spans the next cut.

## Seeded tests that were not

On b63b8b0 four simulated tests failed in the whole suite and passed alone. The run file lists the libraries that its founder has
imported, the run's id is its hash, and every draw follows from the id. So a test's leaders depended on whether an earlier test had imported
PyTorch, and each new field of the run reshuffled them all. Our first guess was Python's hash seed. A simulation's id now comes from its seed alone.

That would have hidden the four, so each was run on ten other draws (`pytest --draw N`). Each failed on three.

| Test | At fault | Cause |
|---|---|---|
| newcomers convict nobody | the system | The third of the seniors was counted among the first 32 jurors, of whom only 8 might be seniors. It is now of the whole panel |
| a voter gets one aggregate a step | the system | The ration began only once a certificate happened to hold the voter's vote. A greedy one got up to 22 aggregates |
| slow steps | the system | Under 7 voters one auditor was on duty, and 6 of 30 calm steps lost a round and a gradient's time. The test's limit had been raised from 10,000 to 14,400 s to pass |
| a resting leader is passed over | the test | It timed the wait for the plan, which also holds other columns' tiles. It now demands the new round before the tiles, and halves the bound for the median |

## The tests that changed between a9ad0b6 and b63b8b0

| Test | Verdict | Why |
|---|---|---|
| a lie in the last step, and all others with `two-versions` | weaker, restored | The effort had become part of an input's slot, so the attacker's second input conflicted with nothing. Only its tiles were still caught |
| the checker's `signs-its-gradient` | weaker, restored | It asked the product which batch was due, so an input that was stale or used twice would have passed |
| the shift in `test_robustness` | weaker, restored | It was pinned to 4 bits, although small models had moved to 8 |
| machines that round differently (`test_wobble`) | weaker, restored | At the old error of 3e-6 the swarm halted at step 32, since the tolerance had been narrowed against a backdoor. [Audits now try more directions](claims.md#machines-that-err-by-3e-6) |
| the founder's memory (`test_calibrate`) | weaker, as the product is | The self-test's second point is one more copy of the parameters |
| the checker's `radius` | weaker, as the product is | The floor is 1e-9, and a radius may jump when the columns change. No trial was long enough to reach the old floor |
| copies of a request | as strict | It fails when requests are taken from others than the owner |
| the full disk in `test_overview` | moved | `test_errors` fills a real disk and reads `status` |
| the cap on evictions, in Spin and `test_ledger` | replaced | The floor of seats took its place, with four mutants of its own |
| promise 3, `test_records`, absences, silence, waiting, routes, handovers, exhibits, shams, withdrawals, `hoard`, `Turnstile`, `test_verify`, `test_cases` | as strict, by reading | They follow changed rules with the same limits. The deleted handover test pinned a block that no longer exists |

## Seven swarms behind NAT

The scripts behind the earlier runs were not kept, so `tests/promises/machines.py` now founds, records and judges such swarms. Seven ran together on 12
machines with 4 cores each, in two sites 30 ms apart. Two honest peers in three were behind NAT, and 70% of their pairs could punch a link. The median machine
was 65% busy. Besides each design's own joins, leaves, kills and disk faults, these struck all seven:

| Fault | Seconds from the start |
|---|---|
| one machine's peers are killed | 15-23, 212-218 |
| they are frozen | 20-38, 112-126, 190-204 |
| one machine loses power | 32-40, 82-88, 194-202 |
| all lose power, and one site returns 6 s before the other | 150-160 |
| two machines hear the others, but are not heard | 48-63 |
| an even partition | 76-94 |
| two machines are cut off, and then two others | 116-132 |
| one machine loses 3% of its packets; one disk is held to 200 operations a second | 41-81; 65-93 |

The first run was on c724ff7, minutes after punching and running ahead had come in. It had no fork, honest ban or lost step, and it found three faults.

| Verdict | Swarms | Cause | Fix |
|---|---|---|---|
| `progress` | 4 of 7 | A peer behind NAT that caught up over a newcomer's block asked for a port towards it before its host knew the key, and crashed. The simulator has no such table | 8c7d9ff |
| `verify` | `text` | Fetched shards were written without a sync, since every read is checked. After a power cut three volunteers held empty files under those names, which they listed as data that they had | e2ddd7c |
| none | `wide` | After the loss of all power, 38 s passed between the last peer's return and the next step. The columns' residues had been only in memory, and two rounds timed out | |

The crashed peers also failed `archive`, `verify` and `on-disk` where they had stopped halfway through catching up.

Running ahead broke the checker again, as looking ahead had. Peers now contribute and audit on a proposal's parameters, so a `computed` line in a log no longer
means much. `trains-on-state` now starts from the ledger: for each honest input that was used, its peer's task must have seen that batch on the published
parameters. That is shorter and stricter. `only-ahead` is weaker: any batch may be computed on unpublished parameters, but only while one step is undecided.

The same faults were repeated once on 70c8c36. No verdict broke, and no peer crashed. `no-free-lie` was untried, since no wrong tile was committed.

| Design | Founders | Steps | Restarts | Attackers, banned | Honest owners suspended | Longest step, s |
|---|---|---|---|---|---|---|
| `large` | 132 | 170 | 163 | 19, 6 | 0 | 36 |
| `churn` | 24 | 460 | 34 | 3, 2 | 0 | 21 |
| `disks` | 40 | 420 | 60 | 6, 3 | 4 | 21 |
| `unpaced`, without punching | 24 | 600 | 31 | 3, 1 | 0 | 20 |
| `text`, the default task | 14 | 300 | 18 | 2, 2 | 0 | 28 |
| `rounds`, of 4 local steps | 24 | 300 | 34 | 3, 3 | 0 | 21 |
| `wide`, 2.2M floats | 24 | 280 | 40 | 3, 2 | 1 | 29 |

The longest steps span the loss of all power or a partition. In `rounds`, an honest peer had computed each of the 4,768 rounds that counted, and every
input had the right bytes. Most attackers that stayed are of kinds that leave no proof. Honest peers were evicted three times, and all came back and finished.

A shorter run followed on f5e2871, with `churn`, `disks`, `text` and 140 steps of `rounds`. It had the kill, freeze, power cuts and partitions of the first 94 s, and
then the loss of all power, before which `text` had finished. No verdict broke in 131 restarts, no honest peer was suspended, and the longest step took 24 s.

## Attackers that had stopped attacking

A test with an attacker passes just as well if the attacker does nothing. One broken build showed it: without second audits, four of six allies were still banned.
They judged their tentative tiles by the committed view, asked an honest attester and gave themselves away. Five attackers in `lab` had the same flaw,
and now ask `Attack.view_at`. Their tests still passed.

| Other changes to tests since b63b8b0 | Verdict |
|---|---|
| a lost slice is computed again; waivers; a commit that only lost disks saw; phantom plans; a sham case; a resting owner does not lead | as strict, by reading |
| a download that outlasts many checkpoints | A piece takes 35 steps in place of 5 s, which were 35 steps before they got faster. As strict in steps, and weaker in seconds |
| no neighbour can depose a leader | deleted with the bounces. A new test has hostile wishes, and fails if two of them end a round |
| a wrong preview changes nothing | weaker, as the product is: that peer now loses the step's input |
| no order of jobs gives a wrong version | weaker: a stray preview can be recalled. Its one caller compares the hash |
| a paused peer keeps looking | weaker, as the product is: at an address that never answered, the wait grows to 6% of the pause |

## Twelve swarms on overloaded machines

Since c49790b the code had gained paths that no design reached: sums of votes need 300 voters, and no peer was short of memory or had an inexact round.
So `wide` now has eight peers that keep their model in files, and five designs are new. All ran together on 12 machines with 8 cores each, in two sites 30 ms apart,
under the faults of [the seven swarms](#seven-swarms-behind-nat). The median machine was 96 to 98% busy, so the times are of starved peers.

The first run was on 545fcaa, and its faults began while the peers were still starting. The second was on 1b4ca12 with the later fix that polls every missing voter after
two seconds. Each ran once. No verdict broke in either, and no peer crashed. Each cell gives the first run and then the second.

| Design | Founders | Steps | Restarts | Attackers | Banned | Longest step, s |
|---|---|---|---|---|---|---|
| `crowd`, whose committees add up votes | 360 | 130 | 409, 435 | 54 | 18, 17 | 70, 99 |
| `large` | 132 | 170 | 165, 163 | 19 | 7, 6 | 57, 61 |
| `churn` | 24 | 460 | 34, 32 | 3 | 2, 2 | 24, 26 |
| `disks` | 40 | 420 | 60, 60 | 6 | 3, 3 | 23, 30 |
| `unpaced` | 24 | 600 | 30, 30 | 3 | 1, 1 | 25, 30 |
| `text` | 14 | 300 | 17, 20 | 2 | 2, 2 | 34, 36 |
| `wide` | 24 | 280 | 37, 39 | 3 | 2, 2 | 25, 24 |
| `rounds` | 24 | 300 | 34, 33 | 3 | 3, 3 | 35, 28 |
| `lines`, rounds with hostile checkers | 48 | 240 | 59, 61 | 7 | 5, 5 | 29, 27 |
| `inexact`, rounds on machines that round differently | 24 | 400 | 34, 33 | 3 | 3, 3 | 23, 27 |
| `star`, with one honest address | 14 | 460 | 18, 18 | 2 | 0, 0 | 43, 24 |
| `seatless`, in the second run only | 24 | 460 | 31 | 3 | 0 | 24 |

- In the second run `verify` passed all 668 honest folders and repeated all 44 bans. An honest peer had computed each of the 5,872 exact rounds that counted.
- Two honest peers were suspended in the first run, one in `disks` for an unanswered challenge and one in `inexact`, and none in the second. None was kept from contributing.
- `star` was meant to unseat its one honest relay, but the swarm stood still without it. In `seatless` the relay lost its seat, the attackers died, and it had the seat
  back 3.5 s after its restart.
- After the loss of all power, the last peer of `large` had started at 29 s, and the next step came at 61 s, after rounds that timed out. The 99 s of `crowd` span
  two partitions and that loss. All faults fell within its first 20 steps.
- `no-free-lie` was untried again, since no wrong tile was committed. `crowd`, `disks`, `wide` and `inexact` keep no archives, so they got no verdicts on tiles or slices.
- For `crowd`, and `large` in the second run, `verify` and `export` ran on the peers' own machines and the checker was given their output.
- A launcher ends when a scenario kills its only honest peer, as in `text` on 12 machines. It has to be started again, like one that a fault has stopped.

| Changes to tests since c49790b | Verdict |
|---|---|
| machines that round differently, with rounds | weaker, as the product is: such rounds are sampled, so a liar's may count. The test now demands its ban within 21 counted lies |
| checkers that frame, favour or shirk | as strict: fewer members train, so it demands every drawn trainer's round, and a turn for every member |
| a script's damaged file | as strict: the task raises in place of healing, and a new test has real peers recover unaccused |
| the pinned hash of two rounds; the numbers of trainers; small batches; renamed constants | they follow changed rules |
| slow steps; `test_wobble`; a wrong preview; the forecast's step time | stricter |

## Sixteen swarms, in three of which every honest founder leaves

Handovers, catching up, halting and the waits had changed since 01211b4, so four designs are new. In `allies`, attackers attest each other's wrong tiles. In the other three a crowd
joins, mostly behind NAT, and then the founders leave at once. Fourteen swarms ran together on aedc14b, on the machines and under the kinds of fault of [the twelve](#twelve-swarms-on-overloaded-machines).
The median machine was 75% busy. `crowd` and `text` ran apart from them on 7f27654, where they finished before the loss of all power, and again on 3977592 with earlier faults.
No verdict broke in any run, and no honest peer crashed.

| Design | Founders, newcomers, leavers | Steps | Restarts | Attackers, banned | Longest step, s |
|---|---|---|---|---|---|
| `allies` | 40, 3, 2 | 300 | 50 | 6, 6 | 25 |
| `exodus`, in two waves | 40, 36, 34 | 360 | 67 | 6, 2 | 47 |
| `exodus-rounds` | 24, 24, 21 | 300 | 56 | 3, 1 | 35 |
| `heirs` | 4, 8, 4 | 900 | 14 | 0 | 30 |
| `crowd`, first and second run | 360, 3, 2 | 130 | 385; 359 | 54, 17; 54, 16 | 21; 32 |
| `text`, first and second run | 14, 3, 2 | 300 | 17; 19 | 2, 2; 2, 2 | 4; 25 |
| `large` | 132, 3, 2 | 170 | 165 | 19, 5 | 32 |
| `churn` | 24, 3, 2 | 460 | 34 | 3, 2 | 22 |
| `disks` | 40, 3, 2 | 420 | 59 | 6, 3 | 20 |
| `unpaced` | 24, 0, 0 | 600 | 30 | 3, 1 | 26 |
| `wide` | 24, 0, 0 | 280 | 39 | 3, 2 | 22 |
| `rounds` | 24, 3, 2 | 300 | 34 | 3, 3 | 26 |
| `lines` | 48, 3, 2 | 240 | 63 | 7, 5 | 28 |
| `inexact` | 24, 3, 2 | 400 | 34 | 3, 3 | 25 |
| `star` | 14, 0, 0 | 460 | 18 | 2, 0 | 27 |
| `seatless` | 24, 0, 0 | 460 | 31 | 3, 0 | 25 |

- Counting each design's last run, `verify` passed all 832 honest folders and repeated all 51 bans. It and `export` ran on the peers' own machines.
  An honest peer had computed each of the 8,795 exact rounds that counted.
- `no-free-lie` was tried at last. Four allies got 14 wrong tiles committed, and were all banned by step 154.
- In its second run `crowd` met faults at steps 19, 52 and 78. In its first they came from step 39 to step 102.
- The ledger recorded every leave. Two honest owners were suspended for an unanswered challenge, and one of them had left.
- The 47 s of `exodus` span the loss of all power. Most peers had resumed after 24 s, and the first round then took 23 s to time out.
- Where every founder leaves, `archive` is untried. No swarm halted, and none had a peer that left for good.

The halt then needed more faulty members, [a rule that has gone again](claims.md#the-halt), since attackers and one honest report could stop a run. Holding that against the promises in the simulator showed two things:

- With many asleep, the unfit can leave too few contributors before they are enough for a halt: 3 unfit and 2 asleep among 7, or 6 and 11 among 20. The swarm stood for 300 s and
  gave no reason. It now names the unfit.
- With 4 unfit and 11 asleep among 20, steps went on with 5 inputs, of which 3 were hostile. A slice needs inputs from a third of the seats, which at the floor is fewer than twice the hostile.
  Promise 3 does not depend on that share.

| Changes to tests since 01211b4 | Verdict |
|---|---|
| admissions between convictions | as strict for the new rule: it fails if admissions reset the count, if the halt comes one conviction later, or if a doubted task still bans |
| a script's accuracy | mixed. Of 20 plain runs each, the old and the new bound passed 16 and 20 sound ones, 8 and 0 with a tenth of the labels flipped, 12 and 15 at half the rate, and 0 and 20 on only 64 of 480 rows. The test of a loader's distribution covers which rows are drawn |
| a script's slope | stricter on the rate, and blind to a loader that repeats one row. All five cases of the loader's test fail on that |
| the schedules | weaker, as the product is: a run whose leavers go before its first step may pause. It must then make no blocks, say who is missing, and recover once they are back |
| the builds that ban on accusations, and that lack second audits | as strict for the checker. They no longer show that the usual draws, or 72 steps, would meet the fault |
| a latecomer's gap; a small machine's restart; a liar among eight; the Llama's successor; leaving in `test_roll` | as strict, by reading |
| pinned hashes with attention; `--moved`; exact rounds in `test_forecast` | they follow changed rules |

## Ten swarms, after the last fixes

`large`, `churn`, `disks`, `rounds`, `star`, `seatless`, `allies`, `exodus`, `exodus-rounds` and `heirs` ran together once on 9b0f735, on twelve machines with the faults of the fourteen above.
They took 4,130 steps, with 519 restarts. `verify` passed all 398 honest folders and repeated all 22 bans. The longest step took 40 s, in `star`, across the loss of all power.

One verdict broke, and the fault is the checker's. In `heirs`, `two-thirds` counted 8 votes of 12 members for block 177. Its certificate has 8 of the 11 seated voters, which is a quorum, and nine members were
up. The twelfth had joined in block 173 and was seated from 178, since another layout was pending and its own then waited for the roll call. The checker expects a seat by 177. It is unchanged, and the run was not repeated.

Reading the fix for leavers behind NAT showed that they trusted answers from before their notice. A crash later in a slow step then stopped the simulated run in 6 of 6 tries, which 9b0f735 mends.
No design has steps that slow, so only the simulator has tried this.

## Five swarms with beats

Five swarms of 8 to 10 real peers, each with an attacker, ran once through `init`, `invite` and `join` on an overloaded machine. Steps took about 20 to 60 s. Two ran before [the fixes of beats](beats.md#a-step-with-180-leaders),
two on 31eb8fd2, and one with the rules of 68fa44d0. They met 144 faults in 87 recorded steps: kills, freezes, partitions, power cuts, breaks, leaves, and old, empty and damaged disks.
None forked, lost a saved step, banned or suspended an honest peer, or exported a wrong model. But:

- Two ended paused, and asked for `--moved`. In each, three voters had lost their disks within 22 s, which left the others no quorum. The word was not given.
  In one, the others were also told to ask back a member that had left for good. That advice is [not mended](bugs/pause-asks-back-a-leaver.md).
- Two of 34 polite exits took over 20 s: 22 s, and 28 s while seven of ten peers had no power.
- In a run of rounds, a restarted peer's work was not used for ten steps. A missed duty costs eight.

Six peers, five of them behind NAT, handed over three times to an heir that was killed meanwhile and restarted. The heirs went on each time. Leaves before the first step and during partitions all told the truth.

No trial had had a beat. The first with one failed `two-thirds` on 5 of 11 blocks, since an interlude's event named no votes. It now does. No schedule had had beats either.
About 350 with long steps found one failure, a time out that grew too fast, and 160 of `--beats` found none. All built-in attacks ran with gradients of 1 s and of 100 s. Only `flood` gained from the beats:
one step in five took 16 gradients' time in place of 4, until a redraw. That is [not explained](bugs/flood-prolongs-a-long-step.md).

By reading, a hostile leader can keep back a spare presence for `absence_blocks`, and so keep a member that died just after its return seated for up to about 21 minutes. That was [tried later](bugs/withheld-presence-seats-the-dead.md).

## What is left

- Of 2,250 seeded schedules, 350 of them with rounds, and 200 lifetimes, run as the code changed, one failed: schedule 1547, just after d9db88e. All six founders
  leave, three newcomers join, and two of those get no place in 100 blocks. A roll of nine needs five awake for a new layout, and [they now contribute
  without one](roll.md#newcomers-that-cannot-be-seated). Schedule 881, which had failed on an older commit, passes. Its draws have changed since, so that shows nothing.
- With default rules, uneven machines and 85% behind NAT, the loss of one of three or four dialable peers cost a simulated swarm up to 50 times a gradient and its upload,
  in redraws. That was on da4fb61, and [has been mended](behind-nat.md#losing-one-of-few-dialable-peers).

## Wrong guesses

- Seven peers seemed enough for `bad-tile`. In a grid of 3 by 2 the attacker may share a seat and never own a
  tile, and one run passed without a single lie. Each trial now lists the verdicts that it must really try, and
  the archived ones have eight peers.
- One run failed `verify` on all six peers. The source had been edited between the run and the check. To check
  a tree that is changing, put a copy of the package on `PYTHONPATH`.

## Eight swarms, with and without tiles

Each had 8 to 14 real peers with attackers, and faults at random instants on one, two, half or all of the honest peers. A fault is one kill, restart, pause, partition or harm to a disk.

| Who trains | Attacks | Steps | Faults | Of those, on disks |
|---|---|---|---|---|
| Few, single steps | `two-blocks`, `false-pieces`, `renege`, `hog` | 2,200 | 187 | 31 |
| Few, rounds | `tease` | 500 | 50 | 0 |
| Everybody | `sign-flip`, `stall`, `cry-wolf` | 1,500 | 125 | 23 |

The four runs without faults on disks kept archives. Every verdict held but `contributors`, [where few train](bugs/hostile-trainers-are-most-of-a-step.md). The longest step took 9.8 s.
The checker at first followed only a gradient's first batch, so `signs-its-gradient` failed falsely. It now follows all, and the same record passes.

## Faults at delicate moments

The trials use `swarmgrad local`, which has no amendment, upgrade, sign-up or watcher. So [the load](../tests/promises/README.md#under-load-at-delicate-moments) uses the volunteers' own commands.
Its peers keep 64 steps and 64 blocks, so that they prune within a minute. It has no archive, since that would spare newcomers their snapshots, and so it cannot judge promise 3.

Its first three runs, on cf8abce7, had 14 peers and some newcomers, 2,240 steps and 172 faults. Four verdicts failed, each through a fault of the load itself.

| Verdict | Cause | Now |
|---|---|---|
| `same-state` for skipped steps, and `progress` once | After an old folder had come back, the recorder read its shorter log from the former end. No two hashes differed, and the peer that seemed stuck was training | It finds the end at each start |
| `progress` once | The task read its speed from a variable that the load changed, and a peer rightly stopped over hidden state | The machine is slowed, outside the task |
| `only-published` | The later steps of a round are not on published parameters | Only its first is asked |
| `amendment` | `amended` has the step at which a peer heard, which is later for one that catches up | `same-state` shows that all changed at one step |

`upgraded` takes its step in the same way, so a peer that catches up may print too late a step for the new rules.

### Later loads

None had a fork, an honest ban, a lost step or a wrong export. Only `progress` ever failed. Each ran on one busy machine.

| Code | Way, peers, seed | Steps | Faults | `progress` |
|---|---|---|---|---|
| d23f4b3a | few, 14, 11 | 768 | 138 | kept |
| d23f4b3a | rounds, 14, 12, upgraded at the floor | 547 | 75 | kept |
| d23f4b3a | all, 10, 13, likewise | 984 | 109 | failed: [the load left a watcher its key](changed-tests.md#lost-folders-in-the-recorded-load) |
| 9ba8e42a | the same | 824 | 144 | kept |
| d23f4b3a | few, 13, 14, with six nights | 807 | 40 | kept |
| 9ba8e42a | few, 14, 15 | 1,299 | 53 | failed: the load did not start a lost folder again after a partition |
| b3983ffa | the same | 1,083 | 105 | kept |
| 0cf30f1b | the same | 533 | 50 | **failed**: [drills had raised the floor](bugs/drill-leaves-an-invitation.md) |
| 36c8c423 | the same | 1,068 | 98 | kept |
| b3983ffa | all, 28, 16 | 591 | 75 | failed: the load used up its tries for a lost folder before it ended the partition |
| 0cf30f1b | the same, and ten deaths in turn | 355 | 85 | kept |
| 0cf30f1b | few, 14, 17, under `purge` and `stall` | 379 | 41 | **failed**: in one of two tries, five deaths in 80 s [took the quorum](bugs/quick-turnover-loses-the-quorum.md) before anybody lost a seat |
| 40606e8a | rounds, 14, 18, with two series of deaths | 454 | 79 | kept |
| 5c3864ac | all, 28, 19 | 378 | 43 | kept |
| c55f7b2a | few, 14, 17 again, with a policy that was then reverted | 513 | 48 | kept |

### Attempts to break single rules

| Rule | Tried | Result |
|---|---|---|
| Striking off the next epoch's batches | 140 simulated schedules with tiny datasets, liars and amendments, counting each batch. 22 steps had gaps | Held |
| One long pause is one miss | The first load above | No honest peer went over 81 steps without a check |
| A small swarm follows only a quorum's migration | Four real swarms of format 5, with 3 to 6 members, all killed | Three went on unaided. One with a single dialable member did once two owners had run the printed command |
| Dialling expired members | Simulated: the last dialable voter dies | [Broken, and fixed](bugs/members-never-dialled.md) |
| The signers of a snapshot | Forged with real keys | [Broken, and fixed](bugs/past-liars-add-up.md) |
| Terms for vetoed liars | Only read | Nothing found |
| Withholders run out of turns | Simulated: their allies fill the places for the silent | Broken, with 60 choices in 400 steps. Since 27f98a97 it is 12. Leaders can still cut one honest trainer's turns to a third |
| A successor inherits the state | Twelve odd records, simulated | Its place in the data went back to shard 1,000, until df92df32 |
| Silent voters lose their seats sooner | 15 simulated runs under five attacks, before and after | No honest eviction, and none slower by over 4% |
| Newcomers train without a vote | 35 simulated schedules with 200 unused invitations | Nobody got a vote. In two, a lone voter's own gradient no longer counted, until 5c3864ac |

### After the last fixes

Three loads ran on 3fb9b799. None had a fork, an honest ban, a lost step or a wrong export.

| Way, peers, seed | Steps | Faults | Verdicts |
|---|---|---|---|
| few, 14, 21 | 622 | 60 | None failed, but [one step took 121 s](bugs/silent-draws-stall-a-step.md). It ended before its partition and blackout |
| all, 10, 22 | 706 | 95 | `two-thirds` failed for blocks 598 to 603 |
| rounds, 10, 23 | 780 | 99 | None failed |

That failure is the checker's. Each stored certificate has 9 signers of 13 voters, and the honest signers' logs show their votes. One was a leaver that kept its seat for ten blocks, where the checker allows about four. It has since been [mended](bugs/checks-that-misjudged.md).

## Format 7, before and after its last fixes

Somebody who wrote none of the code repeated the check on one overloaded machine. The promises are those of [the checker's list](../tests/promises/README.md).
**No run had a fork, a lost step, an honest ban or suspension, or a miscounted batch. `progress` failed on the final source.**

### The final source, b85ac762

| Run | Peers, seed | Steps | Faults | Verdicts |
|---|---|---|---|---|
| `load.py --counted`, single steps, every occasion | 14, 711 | 666 | 83 | **`progress` failed.** An honest member [was benched for 247 steps](bugs/slow-swarm-benches-the-honest.md), and three newcomers [logged an internal error](bugs/newcomer-links-to-unknown-members.md) |
| `load.py --counted --way rounds` | 10, 702 | 308 | 75 | All kept. But see the two earlier runs of this seed below |
| Rounds founded with 8c65cc67, then migrated | 8, 32 | 264 in all | 26 after the migration | All kept. The migration was killed four times, with a power cut after each |
| Random schedules of single steps | 3, 909; 7, 916; 20, 913 | 50; 40; 60 | 7; 5; 7 | All kept. The first trained `text`, and the second had 3 million floats. Peers had one to three threads |
| Random schedules of rounds | 2, 911; 100, 917 | 70; 40 | 10; about 5 | All kept |
| Crews of one, with enormous slices | 14 | 36 | 3 | 75 false slices counted, and none passed the radius |
| Crews of one, with enormous rounds | 8 | 36 | 3 | 36 false updates counted, and no slice passed the radius. `on-disk` failed, because the model diverged and `export` then writes the best step. With `--step 36` it gave the logged hash |

The last row shows what promise 3 is worth: the radius bounds each step, and a captured ring still ruins the model. In a random schedule one fault strikes one peer, or up to all.
In a fresh clone, `scripts/demo` and the README's run with liars worked as written. So did `init`, `invite` and `join` on loopback, on an earlier commit.

### Earlier commits

| Code | Run | Result |
|---|---|---|
| 5f0fc25a | A load of 14 peers, seed 701, with 640 steps and 100 faults | All kept |
| 5f0fc25a | A migration of single steps, seed 31 | `amendment` failed through the script's fault. It asked for smaller steps, which members rightly refuse without `--any-rates` |
| 5f0fc25a, ff00b95d | Seven random schedules of 2 to 14 peers, with 6 and 8 bits, Muon and rounds | All kept |
| ec9b453e | 100 peers under `mixed`, seed 905 | `only-published` failed through the checker's fault. It judged an attacker that shifts its parameters on purpose, and now judges only honest peers |
| ec9b453e | The load of rounds, seed 702 | **`progress` failed.** [The last crews never got a job](bugs/last-crews-never-train.md), which is fixed |
| with that fix | The same | **`progress` failed.** A member that had lost power several times was benched, and computed nothing for 180 steps. The bench has not changed since, so the later pass is no sign of a fix |

Reading found that [a leader could spoil a ban's evidence](bugs/leader-spoils-a-bans-evidence.md). An old case found that [a restart lost a planned update](bugs/restart-loses-a-planned-update.md). Both are fixed.

### Does the checker catch a doctored record?

Twenty edits were made to a sound record, one at a time. They included another hash, an early resumption, an honest ban, a block without a quorum, and a batch that counted twice, at half weight or in only some slices.
Two passed at first: an export of a step that nobody had applied, and one batch that only one host had computed. Both now fail, the second only in a counted load. All twenty are caught.

### The cases of earlier bugs

Of the scripts that reproduce earlier bugs with documented commands, 167 ran on commits before the last, some after small edits for renamed events and new options. Of those, 121 passed and 39 never reached their question.
Most of the 39 need a pair to go on with one member, or an option or a field that is gone. Not all were examined, and U5, R2, R6 and V15 may hide a fault.
Seven reported a fault. O4, R8 and Y10 show known issues. R5 and R7 meet refusals that the manual describes. D4 assumes the old order of the data, and N8 counted two threads that together took 0.7 processors.
Cases that import the package's inner modules were not run, nor were those on sign-ups.

## Release 0.5.0

A model that wrote none of the product's code ran this check on one shared machine of 32 cores, whose load was mostly between 50 and 130.
The whole check is now one command, so anybody can repeat it. Its parts ran once each, and took 17 minutes side by side.

```sh
python tests/promises/everything.py DIR --seed 12
```

**On the final source, 5fa042ae, every verdict was kept.** The release still misses two of its aims, and one was not seen. [The audit](#the-aims-of-format-7) below lists them.

| Part | Peers, seed | Steps | Faults | Attackers banned | Longest step |
|---|---|--:|--:|---|--:|
| A counted load of single steps | 14, 1200 | 567 | 78 | 3 of 5 | 85 s |
| A counted load of rounds | 10, 1201 | 436 | 72 | 2 of 3 | 106 s |
| Single steps founded with 8c65cc67, then migrated | 8, 1202 | 197 in all | 49 | 1 of 2 | 65 s |
| Random faults, single steps | 2, 1203 | 85 | 14 | none attack | 13 s |
| Random faults, rounds | 3, 1204 | 85 | 14 | none attack | 11 s |
| Random faults, single steps | 7, 1205 | 85 | 14 | 0 of 1 | 2 s |
| Random faults, rounds | 20, 1206 | 85 | 14 | 0 of 3 | 7 s |
| Random faults, single steps | 100, 1207 | 50 | 7 | 15 of 15 | 16 s |

The two counted loads met every occasion once, including pruning, snapshots, an amendment, an upgrade and a blackout. Their last weights showed each batch once in each epoch.
The migration was killed twelve times, with a power cut after each. A random fault strikes one peer, a third of them or all.

The 26 tests of `test_promises.py` passed too. Three of them let enormous updates, slices and rounds get past the crews, and no slice passed its radius. Only the archived trials, of 7 to 40 peers, judge promise 3. The broken builds were not part of this check.

The longest steps of the loads came when every machine became 50 times slower. Deadlines grow only with each failed try, so several tries failed first. That costs time, and the peers said why they paused.

### What failed before the final source

| Code | Run | Failure | Outcome |
|---|---|---|---|
| 66bb2bc4 | Both counted loads, seeds 1000 and 1001 | `progress`: five newcomers [logged an internal error](bugs/newcomer-links-to-unknown-members.md) | Fixed |
| 2988862b | The load of rounds, seed 1101 | `progress`: five times, [one liar kept a stopping peer waiting](bugs/liar-keeps-a-leaver.md) for over 150 s | Fixed at the second attempt |
| ed2a91c3 and later | 100 peers under `unpunishable` | A try failed, and its step took 46 s | Fixed by 1b886c14 |
| 475fdba8 | A load that the fixes' author ran | `pause-says-why` | [The checker was wrong](changed-tests.md#a-pause-during-which-a-peer-rebuilds-its-model) |
| A draft of the checker | The first migration | `export` | The checker lacked the hash of the earlier run's last step. The same record passes with it |

The final check has other seeds than these runs. The first loads had banned nobody, because their attackers leave no evidence and so were never replaced. Giving the loads provable liars brought in `false-history`, and with it the hang.

### The aims of format 7

| Aim | Result | What was seen |
|---|---|---|
| Every command runs the new step | Seen | `local`, `init`, `invite` and `join` ran it throughout this check. The README's own commands were not repeated here |
| Folders of all five releases verify, export the same weights, migrate and train on | Seen, before the last fixes | Each release wrote a fresh `synthetic` run with a banned liar, and a `text` run. All ten exported the same bytes before and after their migration, and trained from step 20 to 40 |
| The simulator keeps the promises up to 1,800 members, under every attack | **Not seen at 1,800** | All 49 attacks passed for 8 steps among 100 members at 8 bits on the final source, and among 200 at 4 bits before. These runs use sizes alone. Three runs of 1,800 were stopped unfinished, after 40 to 80 processor minutes and with no promise broken by then. How many steps they had taken is not known |
| The Spin models cover the seats and `Stored` | Seen | Both searches pass, and each of their 11 mutants is caught |
| Lies leave no trigger, and steering stays under 0.001 | **Missed in large runs of rounds** | Not measured again. [The results](../docs/results.md#steering) give 0.0010 to 0.0011 for rounds among 100 |
| With 2% turnover a minute and 15% attackers, 100 peers keep 70% of their steps, and no gap is over five calm steps | **Missed** | See the next table |
| A quarter that vanishes costs no gap over 30 s | Seen, before the last fixes | The longest gap was 18 s |
| `protocol/` has under 17,000 lines, and its consensus and training do not import each other | Seen | It has 16,988. One such import was found and removed, and the linter now forbids it |
| The whole CI takes under 25 minutes | Not timed here | |
| An outside count from the exported weights finds each batch once | Seen | In both counted loads at 8 bits, and in `tests/counting` |
| Each known bug that loses data or gives a wrong answer has a test or a reason | Seen, before the last fixes | All 32 have one. Their tests and those of the two Spin models and the script's rows gave 257 passes and 5 strict expected failures. They were not run on the old code. Five of the bugs remain as limits, and four more remain in part |

These runs had 100 real peers with 1M floats, on uplinks of 2 to 10 Mbit/s. That loads the links as 10M floats load home links. Each swarm first took 22 calm steps.
Then the attack began, and for five minutes one member froze or left every 30 s and returned 135 s later. Each row is one run on the busy machine, so the shares are rough.

| Attack | Code | Calm step | Share of the calm steps | Longest gap |
|---|---|--:|--:|--:|
| `mixed`, in which half of the attackers get convicted | before the last fixes | 5.9 s | 70% | 2.4 calm steps |
| `unpunishable` | before the last fixes | 5.7 s | **32%** | **8.1** |
| `unpunishable` | 5fa042ae | 6.4 s | **45%** | 3.9 |
| None. A quarter freeze at once, for the last 100 s | before the last fixes | 5.6 s | 56% | 3.1 |

So attackers who leave no evidence [still halve the swarm's speed](bugs/attackers-slow-the-swarm.md).

### The cases of earlier bugs

These scripts reproduce earlier bugs with documented commands. Some were edited for renamed events and new options.

- **The 13 cases of the last release's bugs pass on the final source.** One of them ran on Python 3.13.
- **U5, R2, R6 and V15 hid no fault.** Each had assumed something of format 6, such as a pair that goes on with one member. All four pass once adapted. In U5, 14 changes of seats among 28 peers made no step begin again.
- Another 195 ran, 70 of them on the final source. Of those 195, 128 passed and 59 never reached their question. Most of the 59 need a lone voter, need an option that is gone, or ran out of time on the busy machine. They were not all examined, and may hide a fault.
- The other eight reported a fault. F6, V12 and V13 pass once they allow for two blocks in a step and follow the printed advice. R5 and R7 meet refusals that the manual describes. J6 misreads a reworded message, and D4 assumes the old order of the data. O4 shows [a known limit](bugs/quick-turnover-loses-the-quorum.md).

Cases that import the package's inner modules were not run.
