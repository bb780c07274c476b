# Who chooses the size of a batch?

**Reversed.** In format 7 every job takes whole batches, and the run file sets [the size of a step](step-size.md).

## The problem

A slow peer computes a part of its batch, so that it does not miss every step. It used to name that part in each
input. Every size has its own true gradient, so `cherry-pick` computed all eight and sent the one that leaned its
way. That moved the aggregate by 0.170 standard deviations of a batch at every step, four times as far as
withholding, and no audit could object.

## Options

All figures are from `benchmarks/steering.py --steps 500`: 20 peers, 3 attackers, a small text model.

| Rule | Shift | Why not |
|---|---|---|
| any size, named in each input | 0.170 | |
| the same, but a part of a batch counts for that part | 0.091 | still the best of eight |
| whole batches only | 0 by definition | a slow machine would never contribute |
| a size announced one step ahead, and batches seeded by the last state hash | not built | see below |
| **a size in the ledger, which lasts, and a part counts for that part** | **0.008** ± 0.005, foreseeing 16 steps; 0.007 for 2 | |

**Hiding the batch.** Seeds come from (run, step, peer), so a peer knows all its batches from the start, and
yesterday's parameters predict tomorrow's gradient well. Announcing one step ahead would therefore change nothing
unless the seed were late too. But whoever makes that seed can try many: a leader picks the tiles, and so the state
hash, and with it the batches of *every* peer. A beacon cannot be tried, but a gradient could then not be begun
before its block, and a veto would change it. Public batches also let one process repeat a run.

**Making the choice rare instead.** A choice that must stand for k steps gains about 1/sqrt(k) of what a choice for
each step does, however well the attacker foresees. A batch may shrink at any time, since its peer is missing steps,
and there are only three smaller sizes. It grows only 64 blocks after the last change. So an attacker gets at most
four choices in 64 blocks.

## What we had wrong

We thought that a small batch at full weight was a small help. It is a loss: adding an input of variance v to n of
variance 1 changes the mean's variance from 1/n to (n + v)/(n + 1)², which is worse for any v over about 2. Half a
batch broke even and an eighth did harm. It would also have let `withhold` announce an eighth and choose among
gradients nearly three times as noisy. So a gradient is now scaled by its share of a batch.

The first rule for growing asked that the batch fit in half a step. Where gradients take most of a step, none ever
does, so every hiccup shrank a batch for good, and in one simulated run of 16 peers the median step fell to two
thirds of a full gradient. A batch now grows if it would fit in nine tenths of a step, and shrinks again if it misses.

## Enforcement

An owner may be an ally, so every member of a column checks each input's size. All of an input but its last 32 bytes
follows from the ledger, so the check compares bytes and decodes nothing. An auditor now also knows the size before
the input arrives, and no longer computes twice for a slow peer.

What is left is withholding, at 0.040. Silence cannot be told from a crash.
