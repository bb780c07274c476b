# Auditing after one's own gradient, or instead of it

## The problem

An audit is one more gradient. When the exchange is the slow part, it hides there. When the gradient is, the
block has to wait for it, and the step doubles.

## What we tried

All runs have 3 s gradients and an exchange of 0.3 s or less.

| Version | Where | Peers | Median step, s | Gradients used |
|---|---|---|---|---|
| Always after (what 8 peers did at ce6a3a2) | real processes | 8 | 6.07 | all |
| Always after | simulator | 16, 32, 64 | 6.12, 6.05, 5.98 | all |
| Instead; pick a new target if the first sent nothing (ce6a3a2) | real processes | 32 | 4.01 | not recorded |
| Instead, up to a quarter of peers; the rest in reserve (43742b0) | simulator | 8, 16, 32, 64 | 3.94, 3.85, 3.88, 3.89 | 0.73, 0.76, 0.87, 0.88 |
| The same | simulator | 4 | 7.63, mean 11.7 | 0.78 |

The simulator's gradients take 2.7 to 3.6 s, so 3.88 is 1.08 times the slowest.

## What failed

**Picking a new target.** One target in eight is itself auditing and sends nothing. Its auditor then began a
second gradient, was late for the next step, and everybody spent their grace waiting for it. Now such a peer
stands in reserve, and computes again only if the slices are done and no block follows.

**Replacing a quarter of the gradients.** The step time looked fine at 8 and 16 peers. But the default text
task counts as compute-bound there, 24% of its gradients turned into audits, and its loss ended 1.4% above
single-process training. We first blamed the 3-bit precision; 4 bits was no better. At 4 peers, too many steps
lacked either contributors or an audit.

## Why attackers learn nothing

An auditor that skips its gradient shows that it audits. In the first draft it audited an input that it held,
so a row with no absentee was safe to poison. Now the target is any peer in any row, and the auditor fetches
that peer's input from its column's owner only after the tile is sealed. What leaks is which *columns* have
auditors.

## What we chose

Each peer decides for itself. With 32 or more voters, a drawn peer whose gradient takes over 35% of a step
audits instead, up to an eighth of the swarm. Otherwise it audits after. So a small compute-bound swarm pays
up to twice the step time, and keeps all its data. Overlapping steps would remove that cost: see overlap.md.
