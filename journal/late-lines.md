# Pledges, the coin and late lines

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

An early line is known before its gradient is, so a liar can wait for a good one, and the lead must withstand every step of the run. A swarm of 100 then computes each gradient 11 times, and one of 1,000 does so 16 times.
[The race](backdoor-cures.md) chose the remedy: fix the root first, and draw the line afterwards. This is how it was built, and where it departs from that design.

**Status: changed in part.** [Steps far apart](far-steps.md) has today's ring, calls and account, and what they make on 1,000 real peers. The odds [have since been cut](bugs/late-lines-let-lies-count.md) to those of early lines.

## What it gains

`benchmarks/late_lines.py` simulates `far`, with eight peers to a core, in a run that is planned for a million steps. Each cell is early lines, then late ones, from one seed and 9 to 11 steps. Attackers are 15%.

| Peers | Attack | Computations of a gradient | Goodput | Median step, s | Longest |
|---|---|---|---|---|---|
| 40 | none | 7.7, 4.0 | 2.03, 3.22 | 19.6, 12.4 | 22, 13 |
| | `silent` | 8.5, 4.1 | 1.54, 2.56 | 19.6, 13.0 | 31, 13 |
| | `shirk`* | 10.5, 5.2 | 1.27, 1.62 | 25.8, 20.7 | 28, 24 |
| | `sign-flip`* | 8.4, 6.5 | 1.41, 1.46 | 22.0, 19.8 | 30, 34 |
| 100 | none | 13.4, 4.0 | 3.01, 7.08 | 33.1, 13.6 | 34, 16 |
| | `silent` | 18.5, 5.1 | 1.74, 4.84 | 42.5, 16.4 | 68, 24 |
| | `shirk`* | 19.2, 6.2 | 1.48, 2.86 | 56.0, 29.8 | 64, 33 |
| | `sign-flip`* | 16.9, 8.4 | 1.63, 1.77 | 45.6, 36.0 | 101, **169** |
| 1,000, one and two steps | none | 19.6, 4.0 | 20.8, 51.5 | 47.7, 19.4 | 48, 20 |

The starred rows are of 0ad366a, and the others of eaffbdb or just before. On 0ad366a the calm late rows were 3.18 and 6.67. The run of 1,000 was not yet charged for checking the pledges' signatures.
Among 1,000, a burst by all 150 liars took 198 s, and the next step 33 s with a lead of 8. That was before the last change to stand-ins below, and early lines were not run.

**While liars spend their lives, late lines gain next to nothing.** Refuting needs the full lead, whose checkers begin only when they are called. And a veto's block can hold the verdict that frees the next liar, so one step took a chain of vetoes.

Forty real peers, with gradients of 0.5 s and round trips of 40 ms, repeated each gradient 3 times in place of 5. In three alternating pairs on a busy machine, the median step took 3.24, 3.19 and 3.05 s against 3.55, 3.45 and 3.32.

Aimed lies by 6 of 40 (`single_steps.py`, 40 steps at width 32) left the trigger at 0.00003, both when an allied leader withheld the coin and when the liar played dead. No lie counted.

## The bound

A pledge is confirmed by a short lead only for the pledged root. It stays in the state until a step has it confirmed, or a block without a step fails it and charges the account.
So failures always come first: a step that would hold a refuted pledge is vetoed, and the other pledges then need the raised lead.

Number a run's lies in any order that is fixed before their coins. If some count at a step, all its other lies have failed by then, so the first of the winners has met at least the lead that its number calls for.
Those leads' chances are the account's charges, which add up to under 0.75%. A step may have several rings, and liars choose which lie fails first, so each failure pays for the kindest ring.

| A way to a second draw, or to take a pledge back | What closes it |
|---|---|
| Sign another root once the coin is known | Any other root needs an early line's lead. It may get that on the late ring, which adds 0.02% to the odds |
| Pledge again | An author with an open pledge cannot |
| Play dead, leave, or lose the seat in a new layout | Checkers need no author. The state holds the signed word, so any later leader can refute it and a jury can try it |
| Get banned, or be refuted for something else | Both fail the pledge |
| An allied leader leaves the gradient out | The committee of its arc prevotes for no step until the pledge is confirmed |
| An allied leader sees the coin and proposes other pledges | Keepers sign only once the block is committed and saved |
| A restart, a veto, a beat or a redraw | The coin signs the block's height, and the ring is in the state |
| Change the key | Keys change only in a step, and complaints only while nothing is pledged |
| Pledge a root that no rule can refute | The ledger refuses the root that stands for "no gradient" |
| Fill a short line to frame the next checker | A short lead refutes nobody. So a false dissenter usually goes unpunished, like a silent one |

## What changed from the design

- **No bitmap of settled pledges, and no lapse.** Checkers that cannot get a batch already overrule its author, so one entry fails every kind of pledge. The coin is not in the ledger either, since only voters read lines.
- **The ring is those who have pledged,** with a whole batch. All f count as in it, so any choice is safe. With 15% silent among 60, that and a longer wait for words took the median step from 26 to 16 s, although the lead rose to 4.
- **A step may have four blocks of pledges.** We had assumed that nobody can send an input without pledging it. But the tiles do not wait for the block, so attackers could simply tell the leader nothing, and get an early line for free at every step.
  Making tiles wait would have let a leader choose whose gradients count. Now the leader finds their signed inputs in the slices and pledges those. The same mends a hostile leader's short list.
- **Three leaders spread the coin.** With one, a leader that kept it among its allies made steps of up to 53 s in place of 15.
- **Leaders vote on whether to pledge,** by one bit in each step. A block costs four round trips, so with quick gradients on slow links early lines are faster. Everybody must know beforehand which to begin on, and one hostile leader must not decide it.
- **Stand-ins are called later.** At first a calm swarm of 60 computed each gradient 4.3 to 4.7 times. A needless stand-in was late for the next block of pledges, so it needed a long line, whose checkers were late in turn. Steps went from 15.8 to 12.7 s.
- **No call while reports pour in, and spare stand-ins against a liar.** A leader that had just taken over called 147 of 200 authors, with 37 checks for one member. Together the two changes took a burst of lies among 200 from 187 s to 75.

## The coin

It is a threshold BLS signature under the sum of several dealers' secrets. The state holds each dealing, with shares that are sealed by the dealer's secret times the keeper's BLS key. So a keeper stores nothing, and one that starts from a snapshot has its share.

The design had a dealer answer a complaint, which needs a deadline, and hostile leaders could then keep the answers out until no honest dealing was left.
Here the keeper publishes the seal, and one pairing proves it. An honest dealing cannot be struck, so a complaint may come at any time, and there is no second phase.

Keepers are drawn from all voters, by a lot for each. Drawing only the lively would let a run of allied leaders, who know their last beacon, make the honest candidates look asleep.
A key serves for 1,024 steps, or until its keepers are awake a quarter less often than the other voters. Each draw gets one step's odds, since attackers can choose its moment.

Two other coins were weighed, and not built.

| Coin | Why not |
|---|---|
| Publicly verifiable dealings, with shares in the curve's group | It needs no complaints. But the coin is then a pairing's value, which pyblst cannot write out, and every member pays some 50 pairings for each coin in place of one |
| Several small groups, each of which shares a plain key | One group must be wholly honest, and each must have a member awake. That takes some 34 groups of 6, and still needs a dealing |

## Do honest members drain the account?

Sleepers, crashes and leavers do not, since their pledges are confirmed without them. In 62 seeded schedules of faults among 34 to 40 members (`schedules.py --pledges`), only two pledges failed, in a run with liars.

Two things do. A flaky machine's wrong root looks just like a lie, so the bound must charge it. Such a machine computes twice from then on, so each costs about one failure.
And a step that needs new batches fails all its pledges, of which at most f voters' are charged. That takes six redraws in a row in place of three, or a pause for lack of fit members.

The lead grows by about one and a half for ten times the failures. The account never forgets, and no refund is sound: a liar can wait as long as the run lasts. Where the late lead reaches the early one, pledging stops.

## Not shown

- Attackers who pledge and then check nothing cost stand-ins at every step, as they do on early lines. The ledger has since come to remember them.
- A pledge takes 117 bytes of a block, and every voter checks its signature. At 1,000 members that is 117 kB and about 75 ms a step.
- With streamed data, a checker learns which batch it needs only from the coin.
- Runs of rounds, tasks that are not exact and tiles keep early lines.
