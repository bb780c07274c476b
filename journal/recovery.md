# Coming back: restarts, lost disks and old disks

**Changed in part.** A lost disk no longer resumes on the answers of others: it [waits for a block](#a-lost-disk-waits-for-a-block) or for its owner. The poll and the fence of the first sections remain for other restarts, and [marks](bugs/folder-vouches-for-itself.md) tell the two apart. [Power cuts](power-cuts.md) later made the fence cheaper.

## The problem

[Model checking](model-checking.md) showed that a voter that forgets its promises is one more hostile voter,
and that asking the others once does not cure it. The first code had a timeout for a rule: sit out, and after
three failed rounds vote anyway. That made safety depend on a clock, and it had three more holes, all found by
reading:

- It asked only neighbours. Behind NAT that can be two peers, and if one of them is dead the peer never
  resumes, although nine of ten voters are up.
- A sole founder that lost its disk was the whole quorum of its empty ledger, and began a second one.
- The first saved vote erased the mark of the loss, so a second crash hid it.

## Whom to ask

| Option | Verdict |
|---|---|
| Neighbours, widened at random while stuck | A sample, so only probably right, and no help to a peer that cannot be dialled |
| Put a fresh nonce in the ledger and wait for it | Proof against any number of liars, but it costs two or three steps, and a paused swarm needs another rule anyway |
| Poll every voter through the relays, with signed answers | Chosen: one rule at every size. In the simulator, 100 peers in relay mode are back in their second step, as in a mesh |

Only the last was built. The first two fell on paper. One exception remains: at height 0, a peer with 24 or
more neighbours asks only them, or a thousand founders would sign a million answers to say nothing.

## How many answers

Insisting on a quorum of peers that kept their disks stalls for good once a third have lost them. The least that
is safe is `fewest_witnesses`: enough to meet, beyond the 15%, both any quorum and any majority of honest
holders. That is 2 of 4, 4 of 7 and 58 of 100. A peer holds out for the full quorum for 2 s, as slack.

With fewer witnesses still, it waits until everybody has answered. One silent voter then pauses the swarm for
ever. We chose that over going on: the silent one may be honest, and hold the only copy of the last block.

## When to vote

Sitting out two heights is safe and simple, but three voters have no quorum without the one. So it is the rule,
and the model's fence is the way out. The fence needs two things that the code lacked: a round is on disk before
its holder wishes to leave it, and the mark of a loss lasts until the doubtful heights are over.

A peer that is merely behind cannot tell itself from an old copy, so it is fenced too. That is the usual state
of half the swarm after a power cut, and rounds lost to timeouts would make every such restart slow. So a peer
says which rounds it sits out, and when those and the dead leave no quorum, everybody wishes at once. Liars
can say so too, which is why [only a certain failure counts](third-protocol-review.md#what-worked).

A peer that is behind still counts as a witness. If it did not, two-thirds coming back would not be enough.
The price is that an old copy uses up one voter of slack. The schedules allow one at a time.

## A lost disk waits for a block

The rules above still forked real peers, in three ways with one cause: a lost disk does not know which layout is the last, so it counted the answers of a
layout that had long ended. One way needed no old copy and no liar. Of four voters one was killed, a fifth member took over, and the other three lost their disks.
They resumed at step 48 with step 164 saved. So the option that fell on paper is now the rule for lost disks: no vote and no witness until a block holds this start's nonce.
The poll and the fence remain for reboots, and after an owner's `--moved`.

| Option | Verdict |
|---|---|
| Count more carefully | Tried twice, and each special case [forked](bugs/early-copy-speaks-for-lost-disks.md) or [halted](bugs/lost-disk-sits-out-a-handover.md). A quorum of lost disks in the last layout sees the same bytes as one in an old layout |
| Stay idle until the block | A trial patch. It took 18 or 19 blocks, as the ledger refused a presence without news. By reading, members behind NAT could commit nothing while their only relay is idle |
| Do all but vote until the block | Chosen. Simulated, 1 of 4 is back after 1 block, 2 of 7 after 3, and the only relay of 8 after 1. It casts no timeout vote either, or a paused swarm would spin through rounds |
| Ask for the entry only with the model in hand | Built first. Three of eight left while the model was loading, and the run needed `--moved`. A voter now asks once it has the blocks |
| Treat a reboot as a loss too | Not built. It would close [the last fork of old copies](bugs/old-disks-as-witnesses.md), but every power cut would need most owners' word, and they would learn to give it unchecked |

**What went.** One witness is no longer enough once all have answered, unless the owner has spoken: that had also let the voter that missed the handover resume.
Three extra rounds of silence after a loss are gone. So is the refusal of a presence without news. It stopped no flood, since a liar could always name a new address.
What bounds a flood is that a member has one presence for each height, and that frequent announcers go last.

**What came.** A disk that finds a forgotten vote of its own in a block is lost, and a peer that names a lower height than it has signed for is no witness.
The block with the nonce is noted on disk, so that a restart before the first vote needs no second one.

**Liars and old copies.** They can answer anything, and withhold votes or the entry. That costs a pause, or a wait for the next honest leader. To clear a lost disk they must commit a block, which takes a quorum of some layout.
An old copy of an only voter is unproven, and commits nothing without its owner. A wrong `--moved`, or a liar that once was the only voter, does make a block on a fork of its own, and a lost disk that hears only that ledger follows it,
as a newcomer would. It adds no vote that the fork needed to begin.

**The cost.** 1 lost disk of 2 or 3, 2 of 4 and 3 of 7 now pause until their owners speak. After that they took four steps in 5.6 simulated seconds, of which 5 are the wait for a later block.

## What the schedules found

No fork, and no lost step. Every failure was of progress:

| Failure | Cause | Cure |
|---|---|---|
| An honest leader's block was invalid (3 of the first 240) | A presence was judged after the block's own parent certificate had made it needless | Judge it before |
| Rounds of 30 s, at steps of 2 s | The fallback for tiles was a multiple of the step time, which included the fallback | Time it from tiles that came |
| A timeout of 361 s | Back-off counted skipped rounds and redraws, on top of a wait that included the fallback | Count only timeouts; redraw at once if a column is gone |
| 21 s to resume after a pause | The needed voter had just restarted, and guessed 3 s for a step of 0.15 s | Take the neighbours' median |
| Leavers never left | The last dialable peer kept its seat, and was also first in line to go | The dialable go last |
| A newcomer was never admitted | It kept asking lively peers, all of which had left | Ask voters |
| Rounds failed for ever (2 in 10,000) | Attackers that a column needed claimed its slice and spoiled their votes. Each leader proposed, so none redrew | Redraw after two proposed steps have failed |
| Killing 10 of 100 cost 2.95 steps | Five of the dead sat in one column, and it waited for tiles whose auditors were both dead | Excuse those owners |

## Testing the tester

Nine broken builds are caught. The one without abstention survived about 200 s of schedules, because a second
vote needs the same round to be led twice. Random instants almost never do that. So two faults now wait for an
event: `ambush` cuts off the few that have seen a certificate, and `relapse` wipes a voter as its vote leaves and
restarts the rest. That build then failed at the second seed.

Since late votes also go to the next leader, an `ambush` of four peers no longer forks the build without locks, in
100 seeds. `tests/lab/test_locks.py` therefore drops every link as a leader decides, and then joins the others. At
each of 60 seeds that forks the broken build, and the sound one commits the decided block. The random schedules
have no such fault yet, so they test locks less than they did.

## A restart in three steps

The simulator had a restarted peer back in its second step, and real ones took 4 to 6. We blamed replay. A
profile of one among 100 showed no single cause:

| Cost | Cure |
|---|---|
| Half of its dials waited 250 ms for the other side, which had long since backed off | A peer without links dials at once |
| Each replayed step went through an event loop that was busy with 99 handshakes | Held steps are queued together |
| Each stored aggregate was read and hashed twice | Assume that it is there, and look only if applying it fails |
| Each missed block cost up to seven pairings | Two: the commit certificate vouches for the rest |

The process's CPU time until `resumed` fell from 0.58 s to 0.30, on a busy machine. Much of what is left is
handshakes. Replaying before the `started` event would have improved the figure and not the peer, so we did not.

A start also hashed every pack and read every block. Nothing depended on that, since every read checks its hash:
it only heals the folder. A patrol in the background alone would let a short run end with its damage still
there. So a start checks the newest packs, and all of them if one is bad, and the patrol does the rest.
At commit a034bc2, opening a store took 0.02 CPU seconds with 100 MB in it or with 1 GB, and 0.35 s more for 10,000 packs.

## Hangs

One real joiner had hung after its admission, and left no log. We cannot say which of these it was.

| Found by | Hang | Cure |
|---|---|---|
| A real test, under load | The only peer that could be dialled was suspended as an owner. Its tiles went to peers behind NAT, which have no links to each other | It serves on |
| Reading | A starting peer kept each voter's first answer. If that named a block which the voter then lost in a crash, a small swarm waited for ever | A later, lower answer replaces it |
| Seed 5326, 390 s | A dead and an idle peer owned four of seven rows, through three redraws. Each wait that ended in a redraw was recorded as a normal wait, so patience grew from 10 s to 88 and 345 | Timeouts no longer compound (3637a98) |
| [A slow link](checkpoints.md#not-done) | A peer that can follow, and no more, is admitted and never takes part | None |

After the first two cures, 134 real peers joined 51 small swarms on an overloaded machine. None hung, and no
block took over 3.8 s.

Other seeds of one test showed that a column of under five rested nobody, so a dead owner cost its row a slice
until eviction. An owner that has also cast no vote for four blocks now rests there too. That alone made its
stand-in wait twice for the dead peer's input, which another test caught. So a silent peer's missed tiles now
count against its inputs.

## A restart at a change of voters

The [third review](third-protocol-review.md#still-open) suspected that old voters could resume behind new ones. They
could. Seven newcomers join four founders, three of whom have full disks at the block that seats them. The other
eight go on. The three are cut off and restarted, make a quorum of the old layout, and resume at step 7 with step 11
saved. A redraw does the same. `tests/faults/test_handovers.py` has both. No schedule had found it, nor did 355 that
we bent towards crowds and a fault at the handover.

| Option | Verdict |
|---|---|
| Cap the newcomers in a layout | Not built. It is a new ledger rule, and a swarm could grow by only about a tenth at a time |
| Newcomers do not vote until old voters have saved the block | Not built. Once they hold that block, its step is saved whether they vote or not. And old voters that die just after it would stop a layout that has a quorum |
| A restarted peer also asks the coming voters | Chosen. It waits only for a layout that lacks a quorum, and would stop at the next block anyway |

The rule needed three things:

- **A route.** Relays served only the seated. Without that change, four swarms with half of their founders and all
  newcomers behind NAT did not resume after a power cut. A member without a seat now has a notional place, from its number.
- **Knowing whom a redraw seats.** Its own entries could admit 128 members that the asker has never heard of. Voters
  now refuse such a block. That is a rule of voting, so old ledgers still pass. Alone, it would keep newcomers out of a
  swarm that can only redraw, so they get a plain empty block between two redraws. Evictions cannot be kept out, so the
  asker covers the roster with none of them and with all. We enumerated up to 40 voters, twice as many newcomers, and
  up to a quarter overdue. The witnesses always include an honest member of any quorum of a roster in between. That
  is enough, because a redraw holds no step. We did not enumerate more than a quarter overdue.
- **Not asking without cause.** Joiners that vanish may be evicted before a large swarm seats them, so waiting for every
  pending member could stall it. A committed redraw leaves a lock with some witness, and only a lock that verifies counts.

One test failed before it reached its restart, on the old code too. With 11 newcomers among 18 voters, and five
silent, the next three steps took 210 s. Newcomers took the voters' median pace once seated, and that was their
own default of 3 s. They now take it when they are admitted, and it is 33 s. Our first attempt waited for a current
model, which left four of them with the default, and gave 185 s.

Of 400 schedules, the 276 in which nobody joined, left or was evicted log the same events at the same times as
before, and send as many messages. None of 1,500 failed.

### What a review of it found

| Fault | Measured | Cure |
|---|---|---|
| After the empty block between two redraws, the swarm tried the failed layout again. One member could cause that each time, by leaving and returning | Four redraws among 8 peers took 13.7 s, not 7.4 | The redraw follows at once: 7.6 s |
| The ledger takes that block for a time without training, so nobody could accuse a lie in the next step until it was committed | By reading. A liar's gradient was in that step for 4 of 4 seeds, and 2 of 4 after a redraw | Voters refuse a step there |
| A peer that had lost its disk called itself a witness one message before it adopted the others' locks. That could hide a redraw from a third peer | The message only. We built no early resumption from it | It speaks after adopting them |
| Older: a newcomer that left just after its admission departed, although the next layout had been dealt with it | With 2 or 3 founders and steps of 1 s, the swarm stopped for good | It takes the seat, and then gives it up |

Cases age in the empty block, which they do not in a redraw, and one that expires there punishes nobody. That is a
ledger rule, so we left it. It takes two failed heights in a row for each such block.

Our first cure for the witness delayed that message at every start. The new order of messages failed two tests in
`test_waiting.py`, which have nothing to do with restarts: a divided round took 1.67 usual ones, and a greedy voter
got nine aggregates from one peer at height 4. Only a peer that has lost its disk needs the delay, so only it has it.
Those two bounds evidently do not hold for every order of messages.

The review also put 800 random faults at handovers. None forked or resumed early, and nine stalled, eight of them on
the older code too. Eight had one cause. With a single live owner and the rest behind NAT, a dead peer's row gets no
tile, and only the owner knows. It leads every round, and gave each up before the others' fallback. Six peers redrew
for 3,755 s, until the eviction. After a failed round, a member now reports its tiles if every owner has sent one, and
their next three steps take 1.0 s. The ninth stall remains: two of the three owners are dead, and hold two-thirds of the rows.
Nine peers in that state went on after the eviction, and had taken three steps within 10 s, for each of three seeds.

The new rule also had a cost that no test saw. A starting peer worked out the coming voters at every answer, which took 23 ms in all among 1,000 peers.
The simulation of 10,000 had made no step after 45 minutes, and one sample of its stack showed why. The result is now kept for each height: 2 ms.

## Not done

- Peers that lose power leave their links open for 14 s (10 in the simulator), and gathers need two strikes each to drop
  them. A tenth of 100 peers lost that way cost 3.4 to 5.8 steps, against under 1 for a kill.
- Timeouts can stay long after a fault. The slowest schedules take about 100 s to heal, against a median of 2 s.
- A small swarm loses rounds while some of its voters are dead. Of 10 simulated peers, none dead cost no round in 400
  steps. In the 60 steps after a death, one dead peer made 1 to 3 blocks late. Three made 2 to 6 late, or over 20
  with gradients of 3 s, where a step then took 8 to 11 s on average.
- A start still reads each pack's index, at 35 microseconds a pack. Loading them lazily would need every reader
  to tell "absent" from "not yet known".

## What faults cost

The figures are of commit 1826220, but for `recovery.py`, which ran on aeb2a5d. They are from a machine with 32 cores that other jobs shared.

None of the first 10,000 schedules broke a promise or failed to heal. They hold 99,378 blocks, and 3,500 of them
have attackers. The first thousand ran with `--piece-bytes 64`, which gives checkpoints many stripes. Healing took
a median of about 1.8 simulated seconds, and 221 at the worst.

`recovery.py` stops ten of 100 simulated peers at once, and then starts them again, for each of ten seeds. The aim is
to lose at most two steps. A power loss misses it, because no link closes and the others must wait for timeouts.

| The ten | Steps lost: median, range | Of the 100 restarts, in one of the next three steps | The latest, in step |
|---|---|---|---|
| are killed | 0.4, 0.1 to 0.8 | 100 | 3 |
| lose power (`--power`) | 2.6, 2.1 to 3.2 | 87 | 5 |

The rest are of real peers over loopback, without attackers. `restart.py` kills ten of 100 peers with 100,000
floats after step 20, and starts them again after step 35. The ranges are of nine runs, whose steps were uneven enough that one seemed to gain by the kill.

| Median step, s | Steps lost to the kill | Steps lost to the restart | From `started` to `resumed`, s | Of the ten, in one of the next three steps |
|---|---|---|---|---|
| 0.20 to 0.30 | -0.7 to 0.7 | 0.7 to 3.1 | 0.4 to 0.9 | 0 to 8, and 25 of 90 in all |

All the others were in the fourth step, or rarely the fifth. The aim is that every restarted peer contributes within three, and at such
short steps it is missed.

In `endurance.py`, 8 peers with an 8 MiB disk budget take 5,000 steps, with a fault in every hundred. They broke
no promise, and used 96% of the gradients. One that stayed up had:

| Step | Memory, MB | Descriptors | Ledger and packs, MB |
|---|---|---|---|
| 751 | 70.1 | 32 | 8.5 |
| 2,757 | 71.6 | 33 | 8.2 |
| 4,752 | 71.8 | 32 | 8.5 |
