# Momentum moves a weight in the steps that give it no gradient

**Found by** [a trial with fresh scripts](../fresh-scripts-and-data.md).

**How it shows.** A model has six heads, and each batch reaches one of them. `init` says that the task matches the script's loop. After 90 steps of SGD with momentum, the run's heads differ from the script's by half of their movement. The held-out loss is 0.5915, where the script has 0.7387.

**Cause.** PyTorch's optimizers skip a weight whose gradient is `None`. A run's gradient is one vector, so such a weight gets zeros, and its momentum goes on moving it. The run therefore trains as the script would with `zero_grad(set_to_none=False)`, which gave 0.5908 in plain PyTorch. The test against the loop does not see this, because its copy of the run's optimizer skips those weights too.

These are the held-out losses of that model in plain PyTorch, with one seed:

| Optimizer | Steps | Skipping idle heads | With zeros, as in a run |
|---|--:|--:|--:|
| SGD, momentum 0.9 | 90 | 0.739 | 0.591 |
| SGD, momentum 0.9 | 600 | 0.380 | 0.383 |
| Adam, 0.001 | 600 | 0.634 | 0.438 |
| Adam, 0.01 | 90 | 0.502 | 0.397 |
| Adam, 0.01 | 600 | 0.443 | 0.473 |

With SGD the difference passes. With Adam it acts like a higher rate for those weights.

**Open.** A true fix needs each gradient to say which tensors it has reached, [as for weight decay](unused-weights-decay.md). That changes the run format. A refusal would also turn away every mixture of experts and every model with stochastic depth, and its only advice would be to make the loop train as the run does.

**Test.** `test_a_loop_whose_momentum_skips_an_idle_head_is_not_said_to_match` in `tests/tasks/test_script_loop.py` is a strict expected failure.
