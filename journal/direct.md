# No owners where few train

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

## The problem

With a full line of attesters for each tile, `home-attacked` made about 2 gradients a second. [Letting few train](tile-checks.md) brought that to 7 or 8, but left the uplinks a quarter busy.
One trainer and one owner each sent alone, and a gradient took four hops to its slices.

Tiles exist to shrink a hundred inputs to six. With nine trainers there is nothing to shrink. Each of the nine is also held, byte for byte, by the ten members who check it.

## The roofline

A packed gradient G of 10M floats is 5.3 MB, and takes the mean uplink 0.71 s. With T trainers and C committees, a member downloads (T − 1) / C gradients of inputs, and nearly one of slices.

| Members | Trainers | Committees | Gradients for each member | Blobs | The same in a run of 100,000 steps |
|---|---|---|---|---|---|
| 20 | 5 | 3 | 2.0 | 6 | 2.0 in 6 |
| 100 | 11 | 5 | 2.8 | 42 | 3.3 in 50 |
| 1,000 | 83 | 29 | 3.8 | 110 | 4.0 in 170 |
| 1,800 | 150 | 44 | 4.4 | 192 | 4.1 in 146 |

These are counts, from before lines had spares. A committee is about three lines long at any size, so the bytes level off, and neither the columns nor the trainers needed a new limit.
At 1.3B parameters a member then holds 3 GB of inputs and slices, and 0.7 GB of the gradient that it checks.

The simulated run is endless, and has three committees. The 85 honest also feed the 15 lurkers, so each sends 17.5 MB, in 2.4 s. Before that, the gradients and their roots take 0.85 s, and after it the votes take 0.45.
That makes 3.7 s, or 23 a second.

## The design

The specification has it. These were the choices.

**A signed root, and no signed inputs.** Otherwise a line could send nothing until it had fifteen signatures of its trainer's, through hostile relays. But the root covers neither a column's padding nor an empty column's key,
so any holder could have made its own version of an input, and split a committee. A member checks both.

**All slices or none.** With tiles [that wasted most of the work](steering.md). With ten sources for each input it wastes little: the runs below used 98 to 100%. It leaves a leader one choice for each trainer, where it and the owners
had one for each trainer and column, and rounds need no debts. A third of one committee could then drop a gradient from all slices, so the leader waits until a majority lacks it.

**Sources refuse.** Our first guess was that a few requests in flight would balance the uplinks without estimates. They cannot: a member takes three blobs from eleven holders, and asks most holders nothing.
Only a source sees its queue. The protocol is not told when a blob has left, so a source goes by the speed that its receivers report. The ledger's speeds came from the owners' timings, and went with them.

## What each part gains

`home-attacked` in the simulator, with seed 41 and 13 steps. `journal/direct.py` switches one part off, on commit b0a83e6a.

| Code | Gradients a second | Median step, s | Uplinks busy |
|---|---|---|---|
| everything | 17.2 | 4.6 | 52% |
| no refusals: sources are drawn by the speeds that each member has timed | 9.5 | 8.6 | 30% |
| no lines: only the trainer and the committee send | 10.3 | 8.0 | 38% |
| the dialable are not spared for those who cannot punch | 16.4 | 4.7 | 50% |

The last gap is within the noise. Two more were measured on the way, as rounds of 11 batches at 4 bits, over 9 steps.

- **Slices from a row's mate,** as where everybody trains, gave median steps of 5.4 and 5.3 s with seeds 41 and 42. By orders they were 4.4 and 4.0. Without speeds in the ledger, nearly half of the slices were fetched a second time.
- **The time that an order allows** hardly matters. At 0.25, 0.5 and 0.8 of the time for all that a member lacks, the median step was 4.1, 4.3 and 4.4 s, with 115, 82 and 58 refusals for each member.

Keeping the tiles and letting the line share their upload was not built. It has the same bytes and two more hops.
Ordering the slices where everybody trains too would have deleted `step/slices.py`. It gave 1.34 a second against 1.30, in one run of 6 steps with a third more bytes, which shows nothing. So both remain.

## Real peers

`wide_area.py run home-attacked --steps 20` ran on an idle 32-core machine, with the two commits in turn. The figures are of seeds 41, 42 and 43.

| Commit | Gradients a second | Median step, s | p99, s | Honest work used | Upload, MB | A gradient is ready after, s |
|---|---|---|---|---|---|---|
| 5bb052e, which only samples its checks | 9.3, 10.1, 9.5 | 8.0, 7.2, 7.8 | 12.3, 12.9, 13.8 | 91 to 92% | 25 | 0.45 to 0.48 |
| 533d9f57 | 12.7, 13.3, 12.7 | 6.1, 6.0, 6.3 | 7.1, 7.2, 7.8 | 99.5 to 100% | 20 to 21 | 1.8 to 1.9 |
| nearly the same, simulated over 13 steps | 17.4, 18.6, 18.8 | 4.5, 4.2, 4.2 | 7.3, 5.4, 6.0 | 100% | 17 to 18 | 0.65 |

So the aim of 15 is missed. Two-thirds of the gap to the simulator pass before any input can leave: there each peer has four cores, and here 100 compute their batches on 32.
The last three steps of each run took 5.2 to 5.8 s, so a longer run may do better. We have not traced the further 3 MB.

## Attacks

Median steps with 15 attackers and seed 42, over 7 to 9 steps. Calm steps took 3.8 to 3.9 s.

| Attack | At first (1fab3acc) | Now | Cure |
|---|---|---|---|
| `lurk` | 4.2 | | |
| `false-pieces` | 4.3 | | |
| `trickle`, `selective` | | 4.2, 4.0 | |
| `tease`, until its trainers are convicted | | 6.2 | |
| `renege` | 4.9 | 4.3 | a promise counts for no longer than its order allowed |
| `hog` | 6.6 | 5.0 | inputs go only to their committee, and each copy shortens the queue that its member may join |

Blame first faded only with good answers. But a source that is blamed is not asked, so an honest one would never have recovered. It now fades with time.

**At 1.3B parameters** 20 peers send blobs of 230 MB. The first guess of a link was capped at a minute's worth, and slices were fetched again after that minute, so steps took 560 to 780 s.
Without the cap, and with slow sources left out at the end, they take 400 to 470 s, with the uplinks 83% busy. Beyond a mesh, 250 calm peers kept theirs 69% busy.

## What is left

- A member sends about 400 small messages a step, most of them orders and refusals.
- A leader can still put off the gradients whose rounding errors it dislikes. Voters could refuse a plan that lacks a punctual gradient, but a trainer could then time its root to fail an honest leader's round. We did not try that.
- After a layout with another number of columns, only the trainer has the inputs of a step that is redone.
- No swarm of over 250 was run, and memory at 1.3B parameters was only counted.
