# A classifier that fits its data gets honest peers suspended

Found while measuring [noise in rounds](noise-in-rounds.md). A small transformer in plain arithmetic learnt its 512 examples by heart. From a loss of about 0.001, 36 of 43 honest gradients failed the audit on another kind of processor. Four real peers, in single steps, suspended each other, and two stopped as unfit.

**Cause.** As we read it, the gradient of a sure softmax is 1 less a sum near 1. Processors add that sum in different orders, so they differ by a few of its last digits, however small the gradient has become. A nudge of the parameters moves the sum by far less than a digit, so the wobble does not show it. The least allowance was a share of the slice's typical value, and shrank with the gradient.

**What failed.** We first allowed each value an even share of the founder's first radius. A model that starts fitted has no such radius, successors and migrations each needed a rule for it, and wide or deep classifiers needed up to thirty times more.
Local rounds of AdamW magnified the errors further, until honest rounds differed by half their length. Tasks that are not exact no longer have rounds.

**Fix.** Each audit [measures the room](../fitted-models.md) at smaller weights. Four real peers on two kinds of processor ran 400 steps unpunished.

**The second fix.** A model that was sure of only most examples got no room, and 6 of its 48 honest gradients failed. [Every task is now checked by its roots](../one-check.md): in plain arithmetic an unlike processor is turned away, and in float64 all 48 had the same bytes.

**Tests.** `tests/faults/test_last_digits.py`.
