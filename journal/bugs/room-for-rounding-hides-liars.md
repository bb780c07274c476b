# The room for rounding errors hid liars

Found by an independent test of the fixes for [fitted models](fitted-models-suspend-honest-peers.md) and [noise in rounds](noise-in-rounds.md). Among seven real peers, `sign-flip` went uncaught in a Poisson regression whose first gradients were a million times its later ones. So did `drift`, in rounds of a regression with one weight of 30,000.

**Cause.** A fitted model's room was a share of the first radius, with no other bound. The room for last digits followed the weights' root mean square, which one weight can rule.

**What failed.** We gave no room to an input that pointed the wrong way, or was 8 times too long or short. Honest inputs do both once a gradient is all rounding.

**Fix.** The room no longer follows the first radius. The auditor [measures it](../fitted-models.md) at smaller weights of the present model. The room for last digits went with inexact rounds.

**Cost.** In a model that knows its data by heart, a lie that is no larger than rounding passes.

**Tests.** The last two in `tests/tasks/test_noise.py`.

**Since then,** `test_noise.py` has gone with 130248cb, "Check every task by its roots, and delete the tolerance".
