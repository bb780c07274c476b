# Estimates that liars cannot raise

**Problem.** Every timeout is a multiple of a measured time. Those were medians of the last nine samples, whoever had supplied them. An independent test of the step under liars showed that one member can supply all nine, by offering every part first. Each late delivery then bought a later one, and steps grew by half each time, without limit. An independent test of recovery showed the same with no liar: one outage was the first sample, and so became the usual time of a block.

**The rule.** An estimate is at most four times what enough witnesses have shown, or else four times its guess. `pace.bounded` is the only place that says so.

| Estimate | Used for | Witnesses |
|---|---|---|
| round trip, overrun | orders of parts | more sources than a third of the neighbours, or than f |
| upload | a wait in the exchange | as many receivers |
| fetch, bulk, sync, relayed letters | pulling blobs and blocks | more sources than half of the links, or than f |
| line speed | every wait on bytes | as many senders |
| the neighbours' times for a step | noticing a stall | as many neighbours |
| step, agreement, model, inputs, slice, exchange, votes | rounds and phases | two of the peer's own last nine samples |

No single peer can stretch the last row's times beyond the other rows' deadlines, since the phase goes on without it. A test lists them, so a new time must either name its source or join that list.

## What was considered

- **A low quantile of one sample for each source,** as the finder suggested. Liars who take every order from the first try on are then the only sources, and any quantile is theirs. It would also have changed every calm deadline.
- **Waiting for f + 1 sources.** That is the only bound which holds whoever one's neighbours are. But a member of a large swarm has about 50 sources where f is 270, so it would never leave its guess. The ring draws the neighbours at random, so a third of them is used. If more are hostile, only that peer's deadlines suffer, and a phase closes on a quorum's word.
- **Capping a stated due time at one wait.** An honest slow uplink truthfully states more, and would be counted as silent. It is enough to compare a far order with the other sources.

## Orders

A bound alone leaves a liar all the time below it, in every try. So two more things now count against a source when orders are placed and moved, and never in a deadline.

- What it has answered to an order stands for that try. An empty offer used to reset it, and two liars could hand an order to and fro.
- How much later than usual it last answered or delivered is added to its word.

## Figures

These are simulated, with batches of 2 ms, where a calm step takes 0.1 s.

| Attack, with 7 and with 20 peers | Before | After |
|---|---|---|
| `stretch` | 29 s for the 19th step, and growing | 0.7 s, and at most 1.2 s |
| `stonewall` | with batches of 0.25 s: every other step took 17 s among 7, and none came among 20 | 0.7 s, and at most 1.2 s |

What remains is the price of any neighbour that withholds its parts: a member asks another maker only after half a wait.

The simulated cases of `benchmarks/wide_area.py` ran with 40 peers and 12 steps. The figures are batches a second, before and after.

| Case | Seeds | Before | After |
|---|--:|--:|--:|
| `home` | 3 | 10.69 | 10.62 |
| `home-attacked` | 3 | 6.04 | 6.19 |
| `far` | 3 | 2.07 | 2.07 |
| `uneven` | 10 | 3.39 | 3.23 |

The loss in `uneven` is 0.16 ± 0.13, and mostly one seed's. Nothing here ran with more than 44 peers.
