# A calm swarm learns rare classes worse than one process

**Found by** the project's own records (K21), in [radius.md](radius.md).

**How it showed.** With 0.03% positives the loss was 18% higher at 4 peers.

**Cause.** A rare, large gradient is clipped like a lie.

**Open.** Four simulated peers, with batches of 16 for 800 steps, lost this much against the plain mean of the same batches:

| A radius remembers periods of | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| 128 steps, as today | 11% | 21% | 44% |
| up to 1,024 steps | 10% | 10% | 10% |
| the same, with a reach of 64 radii for 8 | 12% | 14% | 10% |

So a longer memory does not mend it, and it would keep a radius wide for liars. What remains is probably the projection, which bounds a step's length by the radius. That bound is the promise against liars, and within one step a rare input and a lie look alike.
A larger batch cures it, as [radius.md](radius.md) measures.

**Test.** `tests/parity/test_rare_classes.py` is expected to fail.
