# When new data made a run diverge, every peer had pruned its good steps

**Found by** an independent test under recorded load.

**How it showed.** Two peers with small disks reached a loss of 0.03, got bad data by an amendment, and stopped as diverged. Each had spared a step with a loss of 64, and neither could export a good one.

**Cause.** Losses on different data cannot be compared, so the first finite one after a change replaced the lowest, whatever it was. Recovery of that record from the log did the same.

**Fix.** `lowest.Contest` keeps the old step until a loss on the new data is no higher than both the one measured before it and the amendment's first loss. Recovery from the log goes through the same class. Refusing only a blown-up loss would not do, since a slow rise passes through losses that are poor but not blown up.

**Cost.** If the new data never gets below its first loss, the step spared is one from before the change. It takes no more disk.

**Test.** `tests/node/test_ruinous_data.py`.
