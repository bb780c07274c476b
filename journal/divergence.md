# Divergence

With SGD at a rate of 1e6, a swarm finished with status 0 and exported NaN. Nothing looked at the loss.

**Finite is not enough.** Clipping bounds each step, so a run can blow up to a loss of millions and stay finite. The
test is therefore the held-out loss against the founder's first one, which the run file holds to three digits.

**Each peer decides alone.** A rule in the ledger would need peers to agree on a loss, which they compute with different
rounding, and at different steps. Stopping is always safe, since the others pause when too few are left.

**Not at the first spike.** Training recovers from spikes, and a run that stops at one cannot be talked out of it.
So the loss must stay above ten times the first for 32 steps. Neither number was tuned. A run that ends merely
worse than it began [is a failure too](bug-worse-run-succeeds.md), but keeps its model.

**The last good state is in the history.** Checkpoints and aggregates already give any recent step, so nothing extra is kept. The
last step under the threshold may be nine times worse than the start, so `export` bisects for that step and then goes
back in doubling strides while the loss still falls. Our first version tried every stored checkpoint from the newest, which is linear in the
length of the bad stretch.
