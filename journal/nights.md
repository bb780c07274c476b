# Days and nights: what whole days showed

**Changed in part.** These days were simulated with format 6, whose beats and columns are gone. [The old faults, against the new peer](faults-on-the-ring.md) has what format 7 does.

[Beats](beats.md) had been tried only in short days. A full day of hour-long rounds among 60 members was stopped after 21 CPU minutes, at 1.5 GB, and had printed nothing.
Today's figures are in [Results](results-of-format-6.md#sleep).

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

## Short days

A trace with one line for each proposal showed what the leader still lacked, how many were computing, and how many were in a hurry. It explained the stall in its first run: [each leader waited anew](bugs/each-leader-waits-anew.md).
It also showed layouts that seated ten dead members, one after another, while [the quorum drained away](bugs/quick-turnover-loses-the-quorum.md).

**A shorter silence** would let two or three hostile leaders in a row evict a third of the voters. So the count of leaders stays, and the blocks come faster instead. A tick is already a roll call, since whoever it leaves out says that it is there until a block shows it.
Two leaders can feign that a voter is *missing*, but that only brings stand-ins and a hurry. The first honest block undoes both, although a layout that was ready may by then have restarted the exchange.

| Change | Seen |
|---|---|
| Waits outlast leaders | A day of two hours: from 8 steps to 26, of 36 |
| Hurry for the silent | 100 members, a day of 10 minutes: the quorum was still lost with two ticks, and held with one. Days of 30 minutes: from 21 steps to 28, of 53 |
| A respite ends once over f have gone in it | One death in 20 s among 12 voters no longer takes the quorum |
| Early interludes need only a quarter of the spare votes lost, and the reports of the lost follow each round | A quarter vanishes: gaps of 2.0 and 3.7 steps became 1.6 and 3.6 |
| No new leader lingers or pledges again | Days of 15 minutes under `last-moment`, two seeds: from 41 and 24 steps to 41 and 37 |
| A worn key is renewed at once, with its share of 16 steps' odds | 42 and 40 |
| Those who come after most have pledged sit the step out (ce91cc4f) | 41 and 41, with longer gaps. It was dropped |
| The votes of the fickle are not counted as spare | With the two changes that were kept above, 100 real peers took 26 steps before they paused, not 11 |

Each figure is of one run, and differences of a few steps may be chance.

## What is missed

- [Rounds take two turns where members come and go](bugs/turnover-slows-steps.md), and a change of seats every 5 s stops longer steps.
- With 85% behind NAT the routes are a star, so a relay's links and messages grow with the swarm and not with its square root.
- The benchmark's calm steps come early, when attackers have not yet been banned or passed over. So its share flatters a run under attack.
- When 40 members woke beside 20, with two attackers, the next steps used 17, 31, 39, 50 and 58 gradients. That meets the aim, but was not tried with newcomers.
- [Very short days lose the quorum](bugs/quick-turnover-loses-the-quorum.md).
- Under `unpunishable`, floods cost 300 members 8 CPU seconds for each simulated one, so large swarms run under `last-moment`. 10,000 were not tried.
