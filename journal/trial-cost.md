# What may a trial cost?

**Reversed.** Format 7 has no accusations and no juries. In [crews on a ring](ring-rules.md), a share that differs from a certified root is the evidence.

## The problem

Accusers at 15% were to cost at most a tenth of goodput. We had measured 14% in short runs, and took it for a near
miss. With 1 s gradients and 100 peers it was 24% over 40 steps, and accusers who claimed only small gaps, and so
were never banned, cost 30%. Two trials started in each block, each with 60 jurors, and a juror recomputed after its own
gradient. So nearly every step waited for two or three gradients.

The arithmetic allows no cheap way out. A ban must be safe against a hostile jury, which takes at least 18 unanimous
jurors, and 150 accusers times 27 honest jurors is 4.8 steps of the whole swarm's work. It can only be spread out.
But a line that is slow for false cases is slow for true ones.

## What we built

| Change | Why |
|---|---|
| 25 of the first 32 jurors decide, or else 36 of 60 | 30 honest gradients a trial on average, against 51. The odds of a hostile verdict at 1,000 peers go from 8e-17 to 6e-16 |
| three examiners sort the cases that wait | 3 gradients tell a true case from a false one 94% of the time, which is enough to choose a line and to bench the accused |
| other cases call one juror a block for 32 voters | the cost of a storm is then a rate, and not a lump |
| a juror gives up its own gradient, in one block of up to three | a third of the peers computing twice doubles the step, but a third abstaining costs a third. The rota keeps enough contributors even if everybody is a juror |
| a mere accusation makes everybody audit for one block | that block redoes a vetoed step, whose gradients are ready. Each further one doubled a step |

A rule that accepts any prefix of the jury with twice the yeas less the nays above a bound looked neater than two fixed
sizes. By its martingale bound it needs 28 yeas against 5 nays, where the exact tail allows 25 against 7, so we kept the sizes.

Goodput under `cry-wolf`, as a share of a calm swarm's, in the simulator with two seeds:

| Peers | Gradient | Steps | Before | Jury, examiners and rota | And the short alert | Small gaps, before | After |
|---|---|---|---|---|---|---|---|
| 20 | 50 ms | 40 | 99% | 97% | 97% | 101% | 98% |
| 20 | 1 s | 40 | 94% | 92% | 92% | 100% | 92% |
| 40 | 1 s | 40 | 82% | 81% | 89% | 74% | 95% |
| 100 | 50 ms | 20 | 87% | 93% | 91% | 93% | 97% |
| 100 | 1 s | 40 | 76% | 87% | 92% | 70% | 95% |

Four seeds on the final code give 93%, 90%, 93% and 91% for the last four rows.

The "before" columns are not quite comparable. A calm swarm of 20 then computed two gradients a step, which hid its trials.
And the simulator then charged for a gradient that a redone step already had, which adds about 2 points to a veto.

What remains is paid once in 64 blocks, and comes to about three steps where gradients dominate: the veto, the
accused who are left out until examiners have looked, and audits that run over into the next step. No run much
shorter than 40 steps can meet a tenth. We kept the veto, because it is what keeps most lies out of the model.

The price is that bans come later. Fifteen false accusers among 100 peers were banned by step 11, and now take about
150 steps. They could have stayed for ever by not accusing, so the swarm loses nothing by it. Fifteen real liars with
1 s gradients take over 40 steps where they took 13, but are benched from their hearing on.

## The step that is redone

At 40 peers false accusers still cost 9.9% over ten seeds, and shorter turns on the rota left that as it was. A count of each
peer's jobs showed why. The redone step was meant to be free, but about 11 of 40 peers began a second gradient in it: those who
had audited before the veto and so had none ready, jurors on duty, and auditors whose target was late. That work ran over
into the next three steps. Now each computes one, and goodput is 92.9% at 40 peers and 93.6% at 100, from 90.1% and 91.7%.
A redraw ends the rule, or a step that lacked contributors could never get them.

## Wrong turns

- **Limiting starts, not sittings.** One start a block, with trials that took four, left each peer with a backlog.
  True cases went overdue, the swarm took them for shams, and it stopped benching liars.
- **Examiners for every case.** In an alert up to 85 peers accuse the same 15 liars. Now a second case against one peer
  waits 5 blocks for examiners, and gets none once the first is upheld.
- **Renewing the alert at each conviction.** A slow line of trials then kept everybody auditing until it was empty. The
  alert now counts from the lie.
- **A short alert for idle peers too.** Liars who began together then got up to 2.4 lies each committed. Letting idle peers
  audit until the verdict costs nothing, though on two seeds it gained only 0.1.
- **Trust as of the last block.** An accusation that shared a block with a refutation was still heeded, and raised an
  alert that nothing ended. The timeline of one seed showed it: 8 doubled steps. The fault was older than this work.

## Memory

With 32 real peers and 10M floats, the largest peak is 278 MB when calm, 318 MB with four false accusers, and 435 MB
with three liars and a false accuser. We did not separate a juror's replay from the audits of whole gradients that a
conviction sets off. The 832 MB once seen at 1,000 peers came from jurors that each held several whole gradients, or so
we suppose: that run was not repeated on the old code.

## Terms, and honest peers that lose a role

Terms counted blocks, and after the last step a block took a quarter of a second whatever the model's size. With
60 s gradients and slow links, a challenge or a true accusation near the end always expired. During training we could not
make that happen: 1.3B floats on home links suspended nobody at 32 or 64 peers, since a bundle that reached its attester
within a step reaches two examiners within sixteen.

Counting steps alone would leave cases open for ever once training ends. So idle blocks still count, but they slow down
while a case is open and an expiry in one punishes nobody. Redraws do not count.
That opened a hole, which the matrix found within minutes: `sham` attackers reopened their cases for ever, and the run never
finished. Now nothing signed after training has ended can be accused.

In 1,500 fault schedules, 11 suspended an honest peer, each time an owner for an unanswered challenge. An owner holds
its inputs in memory only, and writing them would add half a byte for each parameter to every step. But the attester
has had the same bytes. Keeping them to the end of the block left 4 schedules. In one, a swarm of four needed both of
its two examiners, and one was dead: one of two now suffices. In the other three the owner was paused for 20 blocks, wiped
or crashed, which cannot be told from hiding. It then does not own a tile for 16 blocks, and still contributes and votes.

The same change makes hiding provable. `hoard` was only ever suspended, and is now banned unless it lies only when an ally can
attest its tile.

## A false accuser without an exhibit

Its case used to expire, since an honest accuser that has crashed looks the same. Jurors could recompute the input and
compare digests, but that works only where machines agree to the bit. The accused can make it again on the machine that
made it, so it does. What is left has no proof: a charge against an ally who signed a digest of nothing, a charge
against a tile whose inputs are gone, and an accused that is down or whose device does not repeat itself.

## Each mechanism, switched off

`benchmarks/trials.py`, now part of `mechanisms.py`, ran 40 steps with 1 s gradients, with six seeds at 20 peers and three at 100 (133f60c). In `storm` two thirds of the attackers accuse
falsely, and the others begin to lie five steps later. Cells give the goodput, the longest step in seconds, and the committed lies of each liar.
Standard errors are at most 0.15 of goodput at 20 peers and 1.1 at 100, 0.5 s, and 2.5 lies.

| Peers | Attack | All on | No examiners | No first jurors | No rota |
|---|---|---|---|---|---|
| 20 | `drift` | 7.99, 4.4, 5.0 | 8.16, 4.0, 5.0 | 7.68, 6.0, 4.7 | 7.94, 4.2, 4.7 |
| 20 | `cry-wolf` | 9.89, 2.6 | 9.91, 2.5 | 9.77, 3.9 | 9.83, 3.1 |
| 20 | `storm` | 8.95, 2.5, 7.2 | 8.92, 2.8, 10.0 | 8.42, 3.9, 3.3 | 8.73, 3.2, 8.7 |
| 100 | `drift` | 30.2, 4.2, 3.2 | 29.4, 4.3, 8.5 | 29.8, 4.9, 3.2 | 29.6, 4.5, 3.5 |
| 100 | `cry-wolf` | 52.2, 2.4 | 53.0, 2.4 | 53.6, 2.4 | 52.0, 2.4 |
| 100 | `storm` | 37.5, 3.1, 9.5 | 44.4, 2.4, 22.1 | 37.3, 3.1, 9.8 | 35.7, 3.8, 9.4 |

We expected to delete all three, and deleted none. Without examiners a liar behind a storm gets over twice the lies, and goodput is higher only because it goes
uncaught. The first jurors gain 1 to 6% and a third of the longest step at 20 peers. At 100 their own threshold, 25 of 32, shows in none of these figures, and we
took it out. But each verdict then calls 47 jurors, so a storm's cases take half as long again to drain, or cost that much more, and we put it back. The rota gains
in all six rows, by 0.4 to 5%, and is the closest call. We did not repeat this at 1,000 peers.

**Vetoes.** On 1,000 real peers with 150 attackers, ten vetoed heights took 40% of a run, and each kept out four to eight gradients of a thousand. A veto now needs
fresh accusations against 1% of the voters. We did not measure what that costs in lies. By our estimate, a group small enough to stay under it gains about one lie for each member.

**Late judges.** Once tiles waited for punctual members, false accusers cost up to 14% at 34 peers. An audit or a second computation that ran into the next step made its
peer late for three steps, and the swarm waited in each. Such a peer now gives up one gradient, and owners are not blamed for what judges give up. It costs 4 to 6% (0e30552).
