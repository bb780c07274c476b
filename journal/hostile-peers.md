# Building attackers, and what they found

## Hooks around an honest peer

An attacker has to stay in step with the swarm to be dangerous, so it is the honest peer with hooks on its jobs,
its signatures and its messages. The alternatives were flags in the production code, or a second implementation
of the protocol. The hooks reach into two private places (the planner, and a language model's corpus), which we
accepted to keep every trace of them out of `protocol` and `node`.

Two attackers were at first too weak to mean anything:

- On real processes `little-is-enough` was never banned. Its seven gradients went through the scenario's
  slowdown, so it was always late and never lied. Attackers now call the task directly.
- `usurp` first withheld all its commit votes, and so was never seen alive and never led: 1 block of 152.

## Running the textbook attacks found nothing

Every gradient attack, wrong tiles, wrong slices and false accusations ended in the right bans the first time
the jury code ran. The faults came from reading the rules as an attacker and then writing that attacker.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| Auditors took the first tile that held their target, attested or not | `decoy` shows a clean tile, then the poisoned one under another start-up number: 0 of 3 banned in 20 steps, against 3 of 3 after | audit attested tiles, and audit again if the plan names another |
| One peer could tell everybody that the leader was unreachable | `bounce`: 80 failed rounds in 20 steps | both relays must say so |
| An owner dropped its inputs in the block that challenged it | `challenger` got 3 honest owners suspended | the holder keeps exhibits while the case is open |
| After the last step, a new leader proposed before the ballots reached it | `mixed`: 45 failed rounds, 3 liars free, 5 honest accusers suspended | the leader rests from the start of its round |
| A leader chose the list from which the next leader was drawn | `usurp`, 100 peers: 31 hostile leaders in a row, 39 of 72 blocks. With a lot for each peer, 15 of 72 | each peer's rank depends only on the beacon and its id |
| A leader chose which allies left, knowing the beacon that would deal the rest | `layout_grinding.py`: a column falls for 100 of 100 beacons at 1,000 peers, 13 at 200 and none at 100 | the roster is fixed up to 14 blocks before its deal |
| A forced redraw cannot wait for a later beacon, and dealt the dialable first | by reading: after four hostile leaders in a row, 5e-4 in each block, allies could hide their addresses to steer it | it goes by who was dialable at the last deal (e2800a6) |
| Records ignored trailing fields | by reading: a padded input is too large to accuse | unknown fields are refused, and a tile's inputs have a size limit |
| A tile could name a peer that had not joined yet | by reading: it is wrong when the examiner accuses and right when the jury sits | such a tile cannot be challenged or accused |

The layout was nearly dismissed. 180,000 random choices of leavers at 200 peers captured nothing, because few of
them are independent. But each leaver shifts all later peers by one place, which makes the best choice a
longest-path problem that takes milliseconds.

## Lying is not needed

The largest lasting bias has no false statement in it. A slow peer may declare a smaller batch, and an attacker
can compute all eight sizes and send the one that leans its way. On the synthetic task that did no more than
withholding (0.031 against 0.032 standard deviations of a batch), because there every size has the same noise,
scaled. We would have missed it without the text task, where it is 0.177 against 0.033. Scaling each gradient by
its share of a batch brought it to 0.091 in a trial. Fixing each peer's size in advance would leave only withholding.

## Liars that were never banned

In one run of 101 steps at 1,000 peers, 3 of 51 attackers of provable kinds kept their seats. "Provable" was a label on
the kind, and nothing recorded whether a peer had in fact lied. Attackers now log each lie, and the matrix compares the
banned with those.

| Kind | Why it can stay | Now |
|---|---|---|
| `two-blocks` | one peer in 1,000 leads one of 101 blocks with a chance of a tenth, so it has signed nothing false | not counted as a liar |
| `backdoor`, `decoy` | each lies in one slice of 33, and an auditor compared one: by arithmetic 1.3% a step | [some audits cover every slice](audit-policy.md) |

The matrix found one fault at once. After 150 bans at 1,000 peers, `verify` confirmed 142: the run had ended while the
witness was still fetching the last exhibits. A peer now finishes only once it has them.

Two more came from reading its goodputs. `twin-blocks` had fallen to 47% at 20 peers, because the wait after a prevote
was never timed in calm steps and so kept its first guess of a second. Timing it gave 75%. And on rented machines two thirds of
the 100-peer cells failed to start: outgoing links took ports on which other peers had yet to listen.

[What accusations cost](trial-cost.md) has its own entry.

## What each attack cost the first release

Goodput with 15% attacking, as a share of a calm swarm's.

| Attack | 50 ms gradients | 1 s gradients |
|---|---|---|
| `sign-flip` | 93% | 83% |
| `label-flip` | 93% | 83% |
| `constant` | 93% | 83% |
| `stale` | 93% | 84% |
| `little-is-enough` | 93% | 83% |
| `inner-product` | 93% | 83% |
| `mimic` | 93% | 83% |
| `drift` | 93% | 83% |
| `imprecise` | 100% | 100% |
| `backdoor` | 93% | 85% |
| `not-finite` | 93% | 83% |
| `garbage` | 93% | 84% |
| `wrong-length` | 73% | 77% |
| `bad-tile` | 92% | 87% |
| `bad-slice` | 96% | 103% |
| `hoard` | 97% | 101% |
| `decoy` | 93% | 83% |
| `drop-inputs` | 82% | 74% |
| `sift` | 86% | 79% |
| `withhold` | 98% | 100% |
| `cherry-pick` | 100% | 95% |
| `accomplice` | 100% | 100% |
| `idle` | 73% | 81% |
| `false-reports` | 100% | 87% |
| `squat` | 100% | 101% |
| `stall` | 74% | 79% |
| `dawdle` | 79% | 81% |
| `censor` | 91% | 89% |
| `two-blocks` | 98% | 96% |
| `twin-blocks` | 96% | 87% |
| `usurp` | 100% | 101% |
| `cry-wolf` | 96% | 96% |
| `sham` | 97% | 94% |
| `challenger` | 100% | 98% |
| `forger` | 100% | 101% |
| `two-versions` | 100% | 100% |
| `selective` | 48% | 64% |
| `last-moment` | 62% | 73% |
| `flood` | 67% | 64% |
| `oversized` | 100% | 101% |
| `greedy` | 100% | 101% |
| `false-history` | 100% | 101% |
| `fuzz` | 88% | 79% |
| `lurk` | 70% | 66% |
| `silent` | 80% | 77% |
| `mixed` | 78% | 71% |
| `unpunishable` | 68% | 83% |

The figures are of commit aeb2a5d in the simulator, with 20 peers, 5 ms links, 40 steps and
three seeds: `python benchmarks/attacks.py --simulated 20 --steps 40 --seeds 3`, with `--gradient-seconds 1` for the last
column. A calm step takes 0.15 s with 50 ms gradients, so the shortest timeouts weigh most there. The simulator charges no
time for signatures or control messages, so it understates `flood` and `greedy`. In one `mixed` run a liar stopped after six
lies and was never caught, so the second command exits with 2.

### Storms of accusations

Goodput with 15% running `cry-wolf`, in the simulator: `python benchmarks/attacks.py calm cry-wolf --simulated 100 --steps 40
--gradient-seconds 1 --seeds 4`, and likewise. The aim is 90%.

| Peers | Gradient | Steps | Gross charges | `gross = false` |
|---|---|---|---|---|
| 20 | 1 s | 40 | 96% | 92% |
| 40 | 1 s | 40 | 91% | 95% |
| 100 | 1 s | 40 | 94% | 95% |
| 100 | 50 ms | 20 | 91% | 97% |
| 1,000, one seed | 50 ms | 8 | 82% | |
| 1,000, one seed | 50 ms | 24 | 94% | |

The first veto costs one to three steps, so shorter runs miss the aim. After it, trials take about 3% of
gradients until every accuser is banned. `sham` accusers leave 93% at 100 peers with 1 s gradients, and at 1,000 peers 92% over 24 steps and 77% over 8.

### The matrix

```sh
python benchmarks/attacks.py --jobs 4 > cells.jsonl       # 8, 20 and 100 real peers, and 1,000 simulated
python benchmarks/attacks.py --summarise cells.jsonl
python benchmarks/attacks.py --simulated 1000 --jobs 6 --shard 1/8    # one machine's part of one column
```

Each cell is one attack at one size, and prints one JSON line. It checks that:

- there is no fork, honest ban, unaudited commit, stall or crash;
- no slice moves further than its radius from the same rule on honest inputs alone;
- `swarmgrad verify`, in a fresh process, recomputes every ban, and refuses a copy with an altered proof or exhibit;
- every peer that signed a provable lie is banned. A run goes on for that, up to `--max-steps`. A simulated one
  ends early once each liar is banned or party to a case.

Bans are verified on the folder of an archive, and every peer takes calls. In the simulator only that archive seeks out
the exhibits that an ordinary peer does not keep.

| Column | Time for a cell | Needs |
|---|---|---|
| 8 and 20 real peers | about 25 s | 75 MB for each peer |
| 100 real peers | up to 90 s | 8 cores |
| 1,000 simulated peers | 2 to 20 minutes | one core and 4 GB |

| Column | Commit | Steps, at least | Cells | Faulty | Liars left free | Bans, all verified | Worst shift, as a share of the radius | The same if calm |
|---|---|---|---|---|---|---|---|---|
| 8 real peers | 1826220 | 100 | 49 | 0 | 0 | 19 | 0.37 (`mixed`) | 0.23 |
| 20 real peers | 1826220 | 100 | 49 | 0 | 0 | 57 | 0.26 (`accomplice`) | 0.20 |
| 100 real peers | 1826220 | 20 | 49 | 0 | 0 | 270 | 0.15 (`garbage`) | 0.09 |
| 1,000 simulated peers | aeb2a5d | 8 | 49 | 0 | 2 | 2,593 | 0.08 (`backdoor`) | 0.04 |

No honest peer was suspended. These cells have 2,000 floats. A calm cell's shift comes from leaving out 15% of true
gradients and rounding anew.

- Both free liars run `backdoor`, which lies in a single slice and so is found slowly.
  One was the last of 150 at step 30, and the other was in `mixed`, which ended at step 16.
- Eight steps may draw no hostile leader, so the six leader attacks also ran for 24 steps at 1,000 peers. None was faulty.
  `dawdle` left 78% of goodput, `censor` 87%, `stall` 89% and the others over 96%.
- With steps of 0.2 s at 1,000 peers, vetoes and the shortest timeouts dominate the first 8 steps. Most false gradients
  then left 50 to 60% of the goodput, `selective` a third, and `fuzz` a quarter.
