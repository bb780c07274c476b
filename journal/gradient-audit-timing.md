# Auditing after one's own gradient, or instead of it

**Reversed.** Sampled audits gave way to [lines](lines.md), and those to [crews on a ring](ring-rules.md).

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
second gradient, was late for the next step, and everybody spent their grace waiting for it. Such a peer then
stood in reserve, and computed again only if the slices were done and no block followed.

**Replacing a quarter of the gradients.** The step time looked fine at 8 and 16 peers. But the default text
task counts as compute-bound there, 24% of its gradients turned into audits, and its loss ended 1.4% above
single-process training. We first blamed the 3-bit precision; 4 bits was no better. At 4 peers, too many steps
lacked either contributors or an audit.

## Why attackers learn nothing

An auditor that skips its gradient shows that it audits. In the first draft it audited an input that it held,
so a row with no absentee was safe to poison. Now the target is any peer in any row, and the auditor fetches
that peer's input from its column's owner only after the tile is sealed. What leaks is which *columns* have
auditors.

## The first choice, and what was wrong with it

With 32 or more voters, a drawn peer whose gradient took over 35% of a step audited instead. A smaller swarm
audited after, and paid twice the step time. We had blamed the share of gradients lost. The fault was the *draw*:
an eighth of 8 peers, drawn one by one in secret, is nobody a third of the time. So the share was raised to 4
auditors on average, which is too many to spare, and even that left a step without a useful one now and then.

Two faults were hidden behind it:

- **Lost rounds.** The wait for a proposal timed out after half a gradient, while an audit that follows a gradient
  takes a whole one. A quarter of the steps at 8 peers lost a round. Such a wait now lasts at least a gradient.
- **A column without an auditor was safe to poison.** Auditors checked their own column only, and showed themselves
  by abstaining. At 32 peers that is a third of all slices.

## Auditors on duty

An auditor that abstains is public anyway, so only its target need be secret. In a mesh the beacon now names an
exact number: one more than can be hostile (2 of 8, 3 of 16, 5 of 32), or from 6 up the audit rate's share. They
check every slice of their target, and so their columns say nothing. The reserve is gone.

| Gradients of 3 s, as a multiple of that: median, p99 | 8 peers | 16 | 32 |
|---|---|---|---|
| before, simulator | 1.70, 2.62 | 1.99, 2.72 | 1.22, 1.92 |
| rounds lost in 200 steps | 52 | 26 | 4 |
| now, simulator | 1.20, 1.23 | 1.22, 1.23 | 1.22, 1.23 |
| rounds lost | 0 | 0 | 0 |
| now, real processes, 100 steps on a busy machine | 1.02, 1.03 | 1.03, 1.29 | 1.04, 1.31 |
| peers that contribute | 75% | 81% | 84% |

The simulator (`benchmarks/audit_timing.py`, last in 16d82df) draws each gradient from 0.9 to 1.2 times the nominal time, so 1.2 is
its floor. With 15% silent, the mean is 1.29 at 8 peers and one step in twenty loses a round.

Things that went wrong on the way:

- **One auditor at 8 peers** would do for speed. But when the one attacker is on duty, it can lie for free.
- **Skipping fellow auditors as targets** saves an eighth of the audits, and lets one on duty contribute a free lie.
  Now a fellow is drawn like anyone else, and is audited only if its input turns up. A second target gets the time.
- **A row whose members all audit** has no tile, and its column waited for one: p99 1.96 at 8 peers, and 2.2 for
  every step at 4. Its owner now says so.
- **Judging the exchange from the step time** had two stable states. Audits that follow gradients made peers late,
  which looked like a slow exchange, which kept audits following gradients. It is now judged by the votes and the
  tile's attestation, which no gradient delays.

Letting the audit of step k end during step k+1 was not built. Somebody still computes the extra gradient, and the
block could no longer carry an audit of its own step.

## What we chose

Each peer decides for itself. With 32 or more voters it audits instead of contributing if its gradient takes over
35% of a step. In a smaller swarm the gradient must take half a second, and about four times the exchange. The
default text model takes a tenth of that, so it keeps all its data, and its loss for each step is unchanged. A
model between the two, with gradients of 0.3 s and a fast exchange, still pays twice the step time.
