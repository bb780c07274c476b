# Which mechanisms earn their place?

**Changed in part.** These are the mechanisms of format 6 and earlier. Those of the grid, the audits and the trials have given way to [crews on a ring](ring-rules.md).

## The problem

The protocol has many small mechanisms that only decide speed, or how soon a liar is found. Each was added for a case that
somebody saw, and later ones may have made it needless. We expected to delete about seven, and deleted one.

## The method

`benchmarks/mechanisms.py` (9385f3b) switches one off in the simulator, and runs the same seeds with and without it. The protocol is that of 5ddfd49,
or of cb19918 where a figure has a star. 15% of the peers attack, except in `round-trips`.

| Case | What happens | Goodput with all on: 20 peers, 100 peers |
|---|---|---|
| `silent`, `unpunishable`, `stall` | those attacks, on home links with 4M floats | 5.7, 28.6; 6.3; 7.1 |
| `nat` | the same links, 85% of the honest behind NAT, and `lurk` | 3.8, 19.1 |
| `churn` | gradients of 2 s and `selective`, with stragglers, kills and a loss of power | 1.8, 3.9 |
| `round-trips` | a tiny vector, and round trips of 200 ms | 24.5 |
| `drift`, `cry-wolf`, `storm` | lies, false accusations, and lies behind those, with gradients of 1 s | 6.9; 9.5; 8.4 |
| `idle-drift` | `drift` with gradients of 50 ms | 113, 282 |

A cell is the change in goodput when the mechanism is **off**, in percent, with its standard error. Runs of 20 peers have 24 steps and 6 seeds, and runs of 100
have 12 or 14 steps. Other counts of seeds are in brackets. One seed says little: any change reshuffles the draws, which moves goodput by about 10%, and by 25% in `churn`.
An empty cell was not run.

## Waits and rounds

| Off | 20 peers | 100 peers | Verdict |
|---|---|---|---|
| Running ahead | `round-trips` -36.3 ± 0.1 | | Kept |
| Precommits to the next leader | `round-trips` -0.1 ± 0.1, `churn` +2 ± 4 with a longest step 2.4 ± 1.0 s longer | `silent` -11 (1) | Kept. It also passes on a commit that a leader keeps to itself |
| Keeping the last leader's plan | `churn` +0.1 ± 0.3 (18), `stall` +0.7 ± 0.7 | `churn` -14 ± 13 (3), with a longest step 24 ± 22 s longer | Kept, on weak evidence: two of the three seeds lost a quarter |
| Writing off the tiles of the dead | `churn` +1.5 ± 3.2 (18), `silent` 0 | `churn` +4 ± 6 (3) | Kept for sudden kills: see below |
| Suspecting tiles whose attesters are suspects | `silent` -8 ± 5, `churn` +4 ± 5 | `silent` -6 (1) | Kept |
| Hurrying an owner once its column moves on | `silent` -2 ± 5, `churn` -6 ± 6 | `silent` -8 (1), `churn` -28 (1) | Kept |
| Closing a wait after a silence | `silent` -2.4 ± 1.2, `churn` +3.2 ± 2.4 | `silent` +2 (1), `churn` -19 (1) | Kept. It was built for [1,000 real peers](waiting.md#waiting-by-each-peers-record) |
| Timing the fallback by the first tiles | `silent` -3.9 ± 2.3, `churn` +0.9 ± 0.7 with a longest step 3.0 ± 1.5 s longer | | Kept |
| Less patience with a suspect attester | `silent` -4.2 ± 2.1, `churn` -1.3 ± 1.5 | | Kept |

## Relays and fetches

| Off | 20 peers | 100 peers | Verdict |
|---|---|---|---|
| Each receiver's usual relay | `nat` -1.5 ± 1.6 (18) | `nat` -1.0 ± 0.8 (3) | **Deleted** in aab0943 |
| Counting a relay's failures | `nat` -0.2 ± 1.4 (18) | `nat` -2.3 ± 3.3 (3) | Moved into the failure detector. Without both this and the last row, 100 peers lost 4.2 ± 0.6 (3). As it now is, they gain 1.4 ± 1.3 (6) |
| A round trip more for relayed parts | `nat` -1.5 ± 1.8 (18) | `nat` +2.4 ± 2.2 (3) | Kept for fairness: see below |
| Timing each source's blobs | `silent` +4.6 ± 3.4* (20), `nat` -2.4 ± 1.8* (20) | with 10M floats, `home` -1.0 ± 0.3* (2) and `home-attacked` -3.3 ± 2.2* (4) | Kept, and the closest call |
| Asking responsive peers first | `silent` +5.2 ± 4.0* (20), `nat` -3.4 ± 2.1* (20) | `silent` -1 (1) | Kept for downloads: without it, strangers held one up for 7 s in a test that allows 2 |
| Leaving a source that has offered nothing | `silent` -3.8 ± 1.0, `nat` -7.9 ± 1.7 | | Kept |
| Two urgent blobs for each neighbour | `unpunishable` -3.9 ± 0.7 | | Kept |
| An early detour for reports | never used in a mesh | | Not measured. It needs over 100 peers |

## Audits and trials

Each cell also gives the change in the lies committed for each liar. [Trial cost](trial-cost.md#each-mechanism-switched-off) has the courts at 100 peers.

| Off | 20 peers | `idle-drift`: 36 peers (24), 100 peers | Verdict |
|---|---|---|---|
| Vetoes | `idle-drift` +7.1 ± 1.2, lies +1.8 ± 0.2 | | Kept |
| Examiners | `storm` +10.5 ± 3.3, lies +3.3 ± 1.0 | | Kept |
| First jurors | `drift` -2.8 ± 1.4. In `storm` the longest step is 1.4 ± 0.5 s longer | | Kept |
| The jurors' rota | `cry-wolf` -3.5 ± 1.3, `drift` -5.3 ± 2.3 | | Kept |
| A late judge gives up a gradient | `cry-wolf` -2.5 ± 0.4. In `drift`, lies +1.1 ± 0.5 | | Kept |
| Volunteers | `idle-drift` +1.9 ± 0.8, lies +0.4 ± 0.2 | lies +0.3 ± 0.2, -0.1 ± 0.2 | Kept |
| The leader's wait for more notes | `idle-drift` +7.5 ± 1.9, lies +0.1 ± 0.3 | +1.7 ± 1.9 and +2 ± 6, lies +0.5 ± 0.3 and +0.5 ± 0.6 | Kept. Without it, a calm swarm of 16 with 3 s gradients also lost a contributor in a step |
| Withdrawing a proposal | `idle-drift` +0.5 ± 0.5, lies +0.1 ± 0.1 | lies +0.1 ± 0.1, +0.3 ± 0.3 | Kept for lone liars: see below |

## At 1,000 peers

A run takes 6 to 12 minutes, so mechanisms were switched off in groups, on one seed. No difference here is beyond the noise of one seed, and
14 steps leave the liars of `storm` only eight in which to lie.

| Case | Off | Goodput | Longest step, s | Lies |
|---|---|---|---|---|
| `storm`, 14 steps | nothing | 438 | 2.5 | 5.4 |
| | examiners | 477 | 2.5 | 5.9 |
| | first jurors and the rota | 410 | 2.5 | 5.3 |
| `nat`, 6 steps | nothing | 82.0 | 10.5 | |
| | kept plans, write-offs, usual relays and the round trip for relayed parts | 82.5 | 10.1 | |

## Wrong guesses

Four mechanisms showed nothing at 20 peers in the cases above, and each then paid in a case that was closer to its purpose.

- **Kept plans.** We had already deleted them when the runs of 100 came in. At 20 peers, 14 of 18 runs did not differ at all.
- **Write-offs.** `churn` kills one peer at a time. With 3 s gradients and 3 of 10 peers killed at once, the next six steps take 49 ± 3 s, and 69 ± 7 s without
  write-offs. With 4 of 20 they take 28 ± 2 s and 43 ± 5 s. Each figure has 12 seeds.
- **The round trip for relayed parts** buys no goodput. But in a calm swarm of 20 behind NAT, 92.8% of the work is used with it and 90.5% without.
  The worst peer has 69% used in place of 59%. The errors of those differences are 0.8 and 3 points, over 12 seeds.
- **Withdrawal** matters for a lone liar with quick gradients. By `drift.py lies --peers 36 --starts alone --trials 40`, it gets 0.80 lies in once audited,
  and 1.27 without.

`churn` at 100 peers is itself a poor result: a goodput of 3.9, and a longest step of 47 s with gradients of 2 s. We [traced it later](attacked-steps.md).

## One of each

| Aim | Now |
|---|---|
| One failure detector | `detector` has lateness, failed duties, and unanswered fetches, polls for blocks and relays. `Context` still knows which links are down or quiet, and `net/sources` how fast each source is |
| One rule for changing rounds | a timeout, or `Height._round_is_hopeless`. A leader may also resign its own round |
| One audit policy | `step/audit_policy.audit_plan`, a pure function |
| One trial queue | `rules/trials/juries.start_trials`. Challenges need no jury, and start apart |
| One quota | `net/quota` counts eleven limits. Those on bytes, which follow the grid, still count their own |
| One way to fetch | `net/fetch` gets whatever has a digest. A planned tile comes with its header and attestations, so `step/column` asks for it, and `sync/sync` asks for blocks by height |

## Before and after

The protocol is easier to find one's way in, but it is not smaller. Since a9ad0b6 it has gained local rounds, debts, carries, relays, hole punching and the roll.
Lines leave out `__init__.py`, and a constant is a number with an upper-case name at the top level of a module.

| | a9ad0b6 | b90ca71 |
|---|---|---|
| `protocol`: modules, lines | 59, 8,300 | 99, 15,372 |
| Constants in `protocol` | 149 | 297 |
| Constants in `node` | 92 | 185 |
| Lines of Python and C in `src` | 25,095 | 46,298 |
| Benchmarks: scripts, lines | 31, 3,562 | 36, 5,018 |

Simulated goodput, each version in its own simulator. The first two rows are `wide_area.py simulate` with 100 peers and 10M floats, on two seeds. There the release is
d7a9256, which only moved its files. The others are a `Skirmish` with gradients of 1 s and delays of 50 to 100 ms: four seeds of 30 steps at 20 peers, and two of 16 at 100.

| Case | a9ad0b6 | cb19918 |
|---|---|---|
| `home` | 13.8, 12.7 | 24.6, 22.3 |
| `home-attacked` | 0.60, 0.65 | 9.2, 8.7 |
| 20 peers: calm, `silent`, `cry-wolf`, `drift` | 6.7, 5.3, 6.4, 6.1 | 7.8, 6.3, 7.2, 6.7 |
| 100 peers: the same | 31.2, 23.9, 28.4, 19.6 | 36.0, **23.1**, **25.4**, **17.5** |

So where gradients set the pace, 100 peers are 15% faster when calm, but 3 to 11% slower in the first steps of an attack. Peers that ran ahead [were giving up their gradients](attacked-steps.md).
