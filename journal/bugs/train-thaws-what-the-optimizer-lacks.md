# A model's `train()` got weights trained that the script's optimizer lacks

**Found by** an independent test of [another fix](weights-unfrozen-later.md), which had caused it. No release had it.

**How it showed.** A script gave its optimizer only the head of a model, whose `train()` turned `requires_grad` on for the rest. PyTorch leaves the rest alone. The swarm trained it, and the run succeeded.

**Cause.** What the optimizer lacks is frozen when the model is built. That fix then called `train()` before the roles were read, which undid it.

**Fix.** That call can only freeze: what was frozen before it is frozen again after it.

**Cost.** None.

**Test.** `test_what_the_optimizer_lacks_stays_frozen_whatever_train_does` in `tests/tasks/test_script_side_effects.py`.
