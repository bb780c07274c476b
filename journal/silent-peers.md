# What silence costs, and why it cost so much

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

## The problem

Stragglers must not set the pace, yet 15% of peers that merely fell silent took 30 to 55% of goodput, and three
quarters of it in the first steps at 1,000 peers. [The rule for waiting](waiting.md) already gave up on the tardy, so
the time had to be going elsewhere. We printed the median of each mark in every block, and for the column that held
up a plan, when each member made its tile and reported. There was no single cause.

| Seen | Cause | Now |
|---|---|---|
| The first attacked step took five to ten calm ones | A calm swarm never fetches, so the first fetch went to a silent peer with a first guess of 0.9 s | Peers that have spoken in this very height are asked first, and the guess comes from the time of an attestation |
| With 1 s gradients, a missing slice cost 0.4 s on 5 ms links | Waits for messages were shares of the whole step | They leave out the time of the gradient |
| One column was late in most steps | Both possible attesters of some tile were silent. That is 2% of tiles, and a step waits for the worst column | Such a tile is written off, and so is one whose whole row is dead |
| A column lacked its majority of votes for three rounds | Both relays to the leader were silent for several members | A report also takes a detour at once if neither relay has spoken |
| A sixth of steps took half as long again | The leader was silent, or only voted | A leader that rests for missing its tiles is skipped while gradients are computed |
| With `unpunishable`, the same column was a second late at every step | One `greedy` member asked all the others for every tile, and was served ahead of their own work | A neighbour gets two blobs a step in that lane |
| With 3 of 10 dead and 3 s gradients, steps of 35 to 80 s | A grid that could not yield a step waited out the fallback and three rounds | Members report when nothing more can come, and leaders then give up at once |
| A first step of 26 to 55 s at 128 real peers | Waits ran from a last commit at time zero, and the fallback from a guess of 13 s | They run from the start, and the first quarter of the tiles replaces the guess |

The last row never showed in the simulator, whose clock does start at zero. We found it because two of three timed
runs took 45 and 160 s longer than their steps added up to.

## Numbers

`python benchmarks/waiting.py --seed 100`, on seeds that were not used in the search. Each cell is honest gradients a
second, before and after commit b1f0cc4.

| Swarm | Calm | `silent` | `lurk` | `selective` | `last-moment` | `idle` | `unpunishable` |
|---|---|---|---|---|---|---|---|
| 20, quick | 114, 114 | 72, 85 | 66, 78 | 41, 47 | 50, 55 | 90, 90 | 82, 85 |
| 20, 1 s gradients | 10.5, 10.5 | 6.9, 7.9 | 6.5, 8.0 | 5.0, 6.2 | 5.7, 6.1 | 8.3, 8.3 | 8.2, 8.3 |
| 40, uneven processors | 12.7, 12.7 | 9.4, 11.5 | 8.8, 11.0 | 8.0, 9.6 | 9.7, 10.3 | 11.3, 11.9 | 10.3, 11.0 |
| 8, home links | 1.21, 1.22 | 1.11, 1.08 | 1.11, 1.08 | 1.03, 1.04 | 1.02, 1.05 | 1.12, 1.13 | 1.12, 1.15 |
| 32, home links | 4.50, 4.37 | 3.36, 3.49 | 3.19, 3.32 | 3.05, 3.16 | 3.37, 3.39 | 3.26, 3.48 | 3.85, 3.63 |
| 200, a rack | 78, 79 | 45, 42 | 44, 49 | 42, 50 | 51, 53 | 58, 59 | 52, 66 |

Home links gain nothing, since their steps are all upload. The last row has two seeds of 16 steps, so one unlucky
layout decides a cell: on seeds 0 and 1, `silent` went from 55 to 59.

With 128 real peers and 10M floats, a3318f2 and a5fa73a took turns three times on a quiet machine, for 16 steps:

| Attack | Before | After |
|---|---|---|
| none | 96, 100, 88 | 113, 108, 108 |
| `unpunishable:19` | 77, 75, 70 | 84, 83, 77 |
| `silent:19` | 50, 58, 62 | 66, 43, 45 |

We expected no gain when calm, and do not know which change gave it. The `silent` runs were ruled by a second step of
7 to 14 s, which inherits its waits from the first. That is the last row of the first table, and was mended afterwards.

## What lost

Commit c89dd57 has every variant, each behind a letter in the environment variable `X`.

| Variant | Result |
|---|---|
| A third, shorter grace once 93% are in (`g`), with only half the slack for the gradient's share of a tile's time (`h`) | No gain under attack beyond the noise. A calm swarm of 40 uneven peers used 81% of gradients in place of 83% |
| Leaving resting peers out of the leader draw | Not built. It is two lines, but makes a block's validity depend on a record that hostile leaders can shape. Skipping needs only wishes |
| Drawing attesters from the peers that are not resting | Not built. Attackers could then raise an ally's chance of being a candidate from 15 to 22% |
| A timeout for each peer, from its own usual lateness | Not built. An attacker need only be late a few times before it falls silent |

`selective` and `last-moment` still take about half of a small swarm's goodput. They speak in every height, so none of
the above tells them from a slow honest peer. And where they fill a third of a short column, its majority needs
every honest member, the slowest included.

## Wrong guesses

- **The simulator was taken at its word on `greedy`.** It had one queue for uploads, and blobs too small to reach any
  ration. It now has the background lane, and `waiting.py` scales the thresholds with the blobs. Only then was the
  remaining second real.
- **A skipped round is a round.** It doubled the audit draw, and switched off the leader's withdrawal of an accused step.
  A second reader found that the leader also took notes from auditors that only the doubled draw names. All of these now
  count `Stage.setbacks`. The ledger still goes by the round, so a hostile leader has the larger draw after a skip.
- **A column without a plan is hopeless once all have reported.** On uneven links its members held different tiles, which
  were still reaching each other. Four of 20 runs of 7 peers lost a round that way. It now takes too few tiles in all the
  reports together.
- **Half of a column's tiles mean that the swarm is moving on.** With 8 peers, of which two audit, half can be two
  gradients, and a third peer was cut off for being 28% slower. The half must now be enough for a step.

## Evidence of a wrong slice

The attack matrix's `bad-slice` cell at 1,000 peers did not end, and counting messages showed why. Every peer keeps a ban's
exhibits if they are small, and a slice's are 30 tiles. A thousand peers each searched for each tile by itself, among
neighbours that lacked it as well. At 120 peers there were 32,089 refusals for 21,246 blobs. Whoever has one tile of a
case has them all, so a peer now searches for one and asks its giver for the rest. That left two messages a tile, which
for 150 liars is still 9 million, and the cell still ran for over 45 minutes. We had guessed that the search was the whole
cost. Beyond a mesh, only jurors and archives now keep a slice's tiles, as with any exhibit over 1 MiB.

That showed a second fault. An archive asked only its neighbours, and at 1,000 peers there is by calculation a 13% chance
that none of its 62 was among 32 jurors. The search by everybody had hidden this for small exhibits. An archive now dials six jurors.
