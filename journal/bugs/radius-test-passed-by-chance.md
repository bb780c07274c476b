# The test of the radius where few train passed by chance

**Found by** an independent review of the tests: it missed its bound on three of six other seeds. Later a new random draw failed it in CI.

**Cause.** At 4,096 floats, the synthetic task's few busy values hold most of a gradient's length. So after twelve steps either swarm's radius was largely chance, and the one where few train was up to 45% wider. We first guessed that only the farthest input differed, but the spreads did too. Without those values the two radii agree within 8% on six seeds.

**Fix.** The test evens those values out, runs six seeds, and allows 15% in place of 20%. The product is unchanged.

**Test.** `test_the_radius_is_as_if_all_trained` in `tests/faults/test_few_train.py`.
