# A swarm that outruns its newcomers

## The problem

In schedules 301194 and 300797 (with `--rounds`) one voter was left, and its newcomers began one download after another. The log pointed at
`_better_checkpoint`, and that guess was wrong: in 301194 they never asked the voter. The fetcher preferred peers that had spoken lately, which were the other
stragglers, and shunned the voter because the ledger had it as away.

A sweep over step times then showed a wider fault. A founder that took 17 ms for a step could not be joined from 0.3 s away at all.

## Causes

All figures are from the simulator. The changes were made in this order, and each row has those above it.

| Cause | Change | What it gained |
|---|---|---|
| A refusal was forgotten after four tries | Whoever has lacked a piece of history is asked last for 5 s | 301194 passes |
| Four aggregates in a round trip is 13 steps a second at 0.3 s | Up to 64 at once, within a piece's bytes. As many may be on the way for a peer that counts as nearly current | Steps of 17 ms: loaded in 2 to 3 s, and never before |
| Each page of the ledger named a newer checkpoint | None is chosen for distance until the ledger is abreast | One download for 400 blocks, and seven before |
| With the least history, a checkpoint is pruned within a round trip | Voters rest 0.5 s between blocks while their layout has no quorum without leavers and unheard newcomers | A leaving founder with 17 ms steps seats a successor 0.6 s away, and does not without it |
| A server refused a ninth read, which looks like a lack | Up to 256 more wait | Three newcomers drew no refusal from the founder, and 148 before |
| A contributor without a vote that was always a step behind never answered the roll call | It knocks, as a member without a seat does | It is no longer evicted after 12 blocks |

300797 also needed its newcomers to contribute without a vote in a run of rounds, as [the roll](roll.md) now allows.

On real processes, a newcomer 0.3 s from a founder with steps of 33 to 46 ms took part after 3.5 and 3.6 s. Before, it was still downloading when we stopped it after 65 s.

## What lost

- Counting the whole window into "too far behind" from the start. A peer 33 to 64 steps behind then waited 5 s for aggregates that were pruned.
- A window of 32. At 0.6 s and 21 ms it just failed to keep up.
- Slowing down for any peer that is catching up (not built). One stranger could then set the pace. The rest needs a third of the seats to be absent, and whoever can arrange that can stop the swarm.
- Sizing the window from the measured pace (not built). A guest has only the voters' word for that, and a peer that wakes would take a page of blocks for a quick swarm.

## What is left

Only [a lone voter](bugs/newcomer-never-catches-up.md) waits for a newcomer that it does not need. A newcomer cannot follow any other swarm if it takes over 64 steps in a round trip, if all its peers prune within two round trips, or if the link cannot carry the aggregates.
