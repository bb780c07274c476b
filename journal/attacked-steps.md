# Where an attacked step's time goes

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

## The problem

Three results had no explanation: a step of about 25 s as an attack begins, 100 peers with slow gradients that did worse under attack than the release, and a
step of 47 s under `selective` with churn. We traced single heights in the simulator: why each peer sent no gradient, what each wait was missing as it closed,
and what each failed round's leader lacked.

Figures are simulated goodput, one for each seed. In `far-attacked`, the attackers `flood`, `greedy` and `false-history` acted once a height, since they otherwise take most of the simulator's time.

## What we found

**Running ahead made most of the swarm abstain** (9a12f72). Two rules were older than running ahead, and misread it.

- A peer that gave up its gradient before a veto gives it up in the redone step too. But every peer that had run ahead was noted as having given it up. So 189 of 301 abstained, the slices were
  too thin, and after two failed rounds the grid was redrawn. With the veto, that made three or four heights for one step.
- A peer whose audit ends well after the commit gives up its next gradient. Ahead of the commit, it went by the commit before. So an auditor lost two gradients, and after an alert 65 of 76 peers abstained.

| Case | Before | After |
|---|---|---|
| 100 peers, gradients of 1 s, delays of 50 to 100 ms: `drift`, 10 steps | 13.0, 14.2, 10.7 | 18.7, 19.4, 21.4 |
| its lies for each liar, over those seeds and one more | 5.7 | 5.4 |
| the same with `cry-wolf`, and with `silent`, 16 steps | 28.7; 20.8 | 34.2; 23.7 |
| `far-attacked`, 200 peers, 20 steps | 6.7, 14.1 | 19.3, 19.2 |
| its longest step, s | 44, 28 | 18, 17 |

That explains the loss against the release, and the long first step at 100 to 400 peers. It may not explain that step at 1,000 real peers. Both rules apply only where a gradient
is over 35% of a step, and there it was about 20%. The one simulated run of 1,000 had no thin step either.

**The worst committee doubled its wait** (2af87fd). If over a fifth of the trusted parts were missing, a wait lasted as long again as the first half had taken, gradient included. With 15% hostile,
some committee is nearly always in that state as an attack begins, and its wait outlasted the round. It now takes over a third. With the rule on alerts below, which does not act here,
100 peers under `lurk` made 17.3 and 17.8 in place of 14.6 and 15.7 over 12 steps, and the longest step fell from 8.9 s to 5.8.

**One failed round led to the next** (aedc14b). Each failed round doubled the auditors, whatever it had lacked. An audit holds up the optimizer, so those peers began the next height seconds late, and a straggler
20 s late. Their tiles and reports were then missing. Only a round that had a plan now counts. Under `selective` with churn, 100 peers made 5.5, 5.8 and 6.7 in place of 4.3, 5.8 and 3.8,
and the longest steps were 24, 20 and 20 s in place of 41, 18 and 40.

**The end of an alert** (1163d14) still made 32 of 76 abstain as late, since everybody had audited. Nobody does so at that height now. In `far-attacked` at 100 peers, the gain is within the noise: 9.1, 9.3 and 10.5
against 8.9, 9.5 and 10.0.

## All together

| Case | Before | After | Longest step before and after, s |
|---|---|---|---|
| `far-attacked`, 100 peers, 20 steps | 7.9, 4.6, 7.4 | 9.1, 9.3, 10.5 | 27, 17 |
| 200 peers | 6.7, 14.1 | 17.0, 20.6 | 44, 29 |
| 400 peers | 37.4 | 39.7 | 23, 13 |
| 1,000 peers, steps 2 to 9, counting a small batch as whole | 75 | 92 | 13, 12 |
| `selective` with churn, 100 peers | 4.1, 4.8, 6.0 | 5.5, 5.8, 6.7 | 44, 24 |
| `far`, 100 peers | 24.6, 24.4 | 25.9, 25.4 | 3.5, 3.5 |
| `home-nat` | 18.4, 14.8 | 18.7, 14.4 | 14, 13 |

`home` and `home-attacked` did not change beyond the noise either.

## Not kept

The first figure in each row is for `far-attacked` at 200 peers and 14 steps, as a mean of two or three seeds. Seeds differ by up to 1.

| Tried | Result |
|---|---|
| Nobody gives up a late gradient | 17.9 against 16.7. But false accusers at 34 peers then left 16.7 in place of 17.5 |
| No second target during an alert | 18.6 against 17.9, for fewer audits when they matter most |
| Stragglers judge only once a jury hangs | 18.2 against 17.9 |
| A wait's length leaves out the gradient everywhere, also when an owner is hurried | 19.0 against 18.6, and a calm swarm lost about 2% over its first 10 steps |
| A missing part is worth less with more committees, since the step waits for the worst of them | 19.5 against 19.0, with 80% of the work used in place of 82%. For tiles alone it gained 5% under `lurk`, but one first step lost a quarter of its tiles |
| Wait for a peer's usual lateness, and not its worst | 19.3 against 19.5, with 75% used |
| Only the doubled wait leaves out the gradient | At 400 peers under `lurk` with stragglers, 38.8 and 36.4 against 34.3 and 34.1 over 8 steps. But when gradients suddenly became slow, a peer missed steps and shrank its batch. Subtracting the median gradient, and not the last, passes that test, and deserves measuring |

So the waits are near a flat optimum, where a shorter step costs as much in unused work.

## What is left

- **Alerts.** While liars are being convicted, everybody computes two gradients a step. 200 peers then take 5.5 to 6.5 s where calm takes 3.3, and only fewer audits would change that.
- **Vetoes.** The step of 29 s above was five vetoes in a row, which [keep lies out](audit-policy.md#what-vetoes-cost-the-p99).
- **A gradient cannot be interrupted.** A straggler that judges is absent from its other duties for four steps, and a straggler's first gradient can cost a round if it leads next.
- **`selective` with churn** leaves barely a quorum present, so each wait is for the slowest honest peer.
