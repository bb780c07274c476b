# Why a real swarm's loss is a little higher

The bound is 1% over fp32 in one process, at 16 peers and 500 steps, as the mean of three seeds.

| Run | Seed 0 | Seed 1 | Seed 2 | Mean |
|---|---|---|---|---|
| fp32, the swarm's batches (`benchmarks/learning.py`, last in 9b1f7fe0) | 1.5978 | 1.6027 | 1.6109 | 1.6038 |
| real swarm, 3/3/3 bits, auditors excused from their gradients | 1.6152 | 1.6183 | 1.6201 | +0.87% |
| the same at 4/4/4 bits | 1.6202 | | | |
| real swarm, 3/3/4 bits, nobody excused | 1.6087 | 1.6184 | 1.6127 | +0.59% |
| fp32, other batches (`benchmarks/precision.py`) | 1.6163 | 1.5960 | 1.6011 | 1.6045 |
| the codec alone on those batches, 3/3/4 bits | 1.6083 | 1.6055 | 1.5944 | -0.10% |

The first guess was precision, but 4 bits did no better than 3. The logs then showed that 24% of gradients were
missing: a compute-bound auditor gave up its own, and 16 peers draw 4 auditors. `honest_share` read 98%, because
it does not count the excused. Swarms under 32 peers now audit after their own gradient.

That is not the whole story. All seven real runs ended above all three of the codec alone, and about 0.6% is
unexplained. One difference has not been tested: the real grid at 16 peers is 4 by 4, and `precision.py` uses 8 by 2.

Later code has 16-bit moments, announced batch sizes and other auditors. The same fp32 runs still give 1.6038.

| Real swarm | Seed 0 | Seed 1 | Seed 2 | Mean |
|---|---|---|---|---|
| commit 7c7b566 | 1.6202 | 1.5949 | 1.6108 | +0.30% |
| commit e5ccf97 | 1.6227 | 1.5970 | 1.6094 | +0.37% |

Single seeds now fall on both sides of fp32, from -0.5% to +1.6%, so three seeds cannot tell this gap from none.
