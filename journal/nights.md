# Days and nights: what whole days showed

[Beats](beats.md) had been tried only in short days. A full day of hour-long rounds among 60 members was stopped after 21 CPU minutes, at 1.5 GB, and had printed nothing.
Today's figures are in [Results](../docs/results.md#sleep).

## Why that day never ended

No stall was found. A profile of 200 calm seconds and a count of objects gave three causes.

| Cause | In | Seen | Now |
|---|---|---|---|
| A sleeper was dialled twice a second, and each failure made the caller review its whole height | the simulator | 84% of the time | Days use the real peers' `Backoff`: 7% |
| [A peer that had timed no step took each wait for a beat for a pause](bugs/polls-without-end.md) | the peer | 17,500 of 23,000 messages | no polls |
| [A round kept the state after each of its beats](bugs/states-of-old-beats.md) | the peer | 100 states after 98 beats | 3 |

The 27 hours now take 10 CPU minutes and 380 MB on a busy machine, with all 60 disks in memory. The profile is flat: a day has 4,300 beats, and a beat costs each peer 2 to 4 ms.
So a week at 60 members takes an hour, and 300 or 1,800 members would need a simulator that skips quiet beats. Those were not run.

The true backoff at once showed what eager dials had hidden: [nobody dialled a relay that woke](bugs/woken-relay-is-not-dialled.md). Most fault tests still dial eagerly.

## How few can make a step

With 39 of 100 awake, an earlier release took almost no steps, since columns moved on with too few tiles. We expected to need a new rule. But the fault is gone: they now take 4 steps in 120 s, with or without NAT, and so do 15 of 40 in 90 s.
Gradients take about a second there. The likely reason is that the checks now outlast the exchange, so that tiles can afford to wait.

[The lifecycle](lifecycle.md) proposed that a third of the inputs should do once each is checked. **That is wrong, and was not built.** A check shows that a gradient is true, but its author still chooses whether to send it.
All f hostile members may be awake and quickest, and nothing tells them from the others. So only 2f + 1 inputs are sure to be mostly honest, and no rule can step with under 30% awake.
The floor's quorum of 2t + 1 is 35%, so an honest quorum always has the inputs. If the hostile withhold their work or their votes, that 35% must be honest. With them, half of the members are then awake.

Steps at the floor are slow for another reason. The hostile may be 15 of the 39, so an early line needs a lead of 14.

## What is missed

- [Rounds take two turns where members come and go](bugs/turnover-slows-steps.md), and a change of seats every 5 s stops longer steps.
- With 85% behind NAT the routes are a star, so a relay's links and messages grow with the swarm and not with its square root.
- The benchmark's calm steps come first, when attackers have not been banned and late lines have not begun. So its share flatters a run under attack, and only the longest gap says much there.
- When 40 members woke beside 20, with two attackers, the next steps used 17, 31, 39, 50 and 58 gradients. That meets the aim, but was not tried with newcomers.
- [Very short days lose the quorum](bugs/quick-turnover-loses-the-quorum.md). That hid what a swing and the founders' going cost by themselves.
- Under `unpunishable`, 300 members took 16 CPU minutes for their first five simulated ones, and were stopped. 10,000 were not tried.
