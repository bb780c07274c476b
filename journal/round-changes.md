# When to leave a round

**Changed in part.** A voter still gives up on a leader that fails. In format 7 no round waits for a step's work, and [the ticking ledger](ticking-agreement.md) has the present rule.

## The problem

Five mechanisms dealt with a failed leader: deputies, skipping a resting leader, a memory of failed leaders, relays' bounces, and several early
endings. Yet a dead leader still cost a timeout that had to allow for a whole step's work. With 300 s gradients behind NAT, two dead leaders
of an empty block cost 8,500 s, because peers without a link to them never learnt that they were gone. On 1,000 real peers a leader sat on the precommits for 13 s.

## The rule

A voter leaves a round when a wait times out, or when `Height._round_is_hopeless`. Each leader announces itself as its round opens, which needs
only the ledger. That wait, and those for a commit and for an empty block's votes, go by the measured round trip and not by the step. So a dead leader is replaced
while the gradients are made, and its round does not count as a setback, which would double the audits. The announcement carries the certificate that opened
the round, so it also delivers a commit that the last leader has kept to itself.

## What each part gains

Simulated with 1M floats on home links, 15% attackers and three seeds, on d5e8848. `churn` has a fifth killed in turn and a tenth losing power.
Cells give the goodput and the longest step in seconds. A calm step takes about 0.85 s, and seeds differ by up to 25%.

| Case | All on | No deputies | No early endings | No announcements |
|---|---|---|---|---|
| 20 peers, `stall` | 16.7, 3.8 | 16.2, 4.9 | 16.7, 3.8 | 17.4, 4.2 |
| 20, `silent` | 13.9, 12.0 | 14.7, 3.6 | 14.1, 3.6 | 13.6, 5.0 |
| 20, `churn` | 18.1, 7.2 | 18.4, 3.3 | 17.9, 7.2 | 17.7, 7.6 |
| 20, `twin-blocks` | 16.3, 3.1 | 16.4, 2.8 | 16.4, 4.2 | 16.7, 2.9 |
| 100, `stall` | 82.0, 3.0 | 81.5, 2.6 | 82.0, 3.0 | 84.8, 3.2 |
| 100, `silent` | 56.7, 3.9 | 59.8, 3.6 | 56.7, 3.9 | 56.4, 3.9 |

We did not switch them off at 1,000 peers, where one simulated run takes over twenty minutes.

| Mechanism | Verdict |
|---|---|
| Deputies (last in 263bb6a) | Deleted. A failed round keeps its slices, and the next leader certifies the commit anyway |
| Skipping a resting leader (last in 83f5333) | Deleted with its second count of rounds. Resting owners now come last in the order of leaders, which needs no vote. A rest counts from its second block, or the last leader could choose its successor |
| Failed leaders, bounces (last in 31e6da9) | Deleted. Announcements cover both |
| Announcements | Kept, although steps of a second show no gain, since a timeout is then a few round trips too. With 30 s gradients two dead leaders in a row are replaced in under 10 s, before any tile exists |
| Early endings | Kept as one predicate of 12 lines. They gain nothing above, but a handover and a voter that has lost its disk end rounds through them |
| Fetch hedges | Kept. They touch no step, and without them a restarted download fails three cases of [Download timeouts](download-timeouts.md) |

The longest steps in the table are not a leader's fault. A column had tiles for only a third of its rows, its silent members never reported, and so three
rounds timed out before the redraw. After one failed round, a majority's reports now stand for all.

## Wrong guesses

- The wait for a commit was never timed, because the height ends with it. It had always used the first guess, which was the 13 s.
- Every wait was a median of nine, capped at four times the last. When gradients jumped from 2 ms to 40 s, rounds timed out during the audits and the
  swarm redrew for 200 s. The wait for audits is now at least the peer's own last gradient. That was not enough: the estimate of a step stayed at 0.1 s for a dozen steps, and
  peers shrank their batches to fit it. A step and a gradient that both take 16 times that estimate now replace it. Steps of 10 simulated peers then take two
  gradients' time at first and settle at little over one, with one or two redraws on the way. Letting the gradient's own estimate jump too made that slower.
- Redraws lengthen the wait for tiles, and a restarted peer took that wait for its own work and lengthened it again. After four redraws it gave a leader 273 s in a swarm whose
  steps took 0.3 s. The backoff now counts once. Such a swarm still needed 80 s to train again, since a restarted peer's first guess of a step is 3 s.
- After five redraws that guess was still multiplied by 26, and lifetime 11 reached step 7 at 351 s. A peer now backs off only for redraws since it began to take part, and step 7 comes at 166 s.
  No backoff at all until a step is timed, with only timed steps passed on, gave 163 s. But a restarted swarm on slow links might then never time one.
- A new leader first passed the commit on under its own name. A relay that had it from one leader then dropped the other's copy, and some peers would have got neither.

## Tails

Simulated on the `far-attacked` case with 300 peers and 20 steps: gradients of 2 s, 45 mixed attackers from step 4, stragglers, churn and a loss of power.
The calm median is 3.5 s, and the aim for the p99 step is 2.5 times that. At 1,000 peers the calm median is the same, and an attacked simulation did not finish in 25 minutes.

| Seed | Median step, s | Longest height, s | Longest step, s | Blocks that needed a second round |
|---|---|---|---|---|
| 0 | 6.2 | 8.4 | 19.3 | 0 |
| 1 | 6.1 | 8.5 | 20.7 | 3 |

Every height is within the aim, and a height that changes its leader takes no longer than its neighbours. The aim is missed by one step, at the start of the attack, which is
vetoed three times and repeats its whole exchange each time. The longest height is the second, which waits for stragglers that nobody has timed yet.

## False pauses

In an attacked run of 1,000 peers, honest peers logged `paused` 5,900 times although over two-thirds were running. After 10 s without a block each polled every
distant voter, and counted whoever had not answered in 3 s as missing. Those n² signed polls saturated the processors, which made the answers late and the height longer still.
A peer now polls a sample. It also takes any certificate for what it is, proof that a quorum is in touch, and looks for nobody until 10 s after the last.
With all answers dropped, 40 simulated peers that went through failing rounds reported a pause before, and report none now.
