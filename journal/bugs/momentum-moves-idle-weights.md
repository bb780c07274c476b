# Momentum moves a weight in the steps that give it no gradient

**Found by** [a trial with fresh scripts](../fresh-scripts-and-data.md).

**How it shows.** A model has six heads, and each batch reaches one of them. `init` said that the task matches the script's loop. After 90 steps of SGD with momentum, the run's heads differ from the script's by half of their movement. The held-out loss is 0.5915, where the script has 0.7387.

**Cause.** PyTorch's optimizers skip a weight whose gradient is `None`. A run's gradient is one vector, so such a weight gets zeros, and its momentum goes on moving it. The run therefore trains as the script would with `zero_grad(set_to_none=False)`, which gave 0.5908 in plain PyTorch. The test against the loop did not see this, because its copy of the run's optimizer skips those weights too.

These are the held-out losses of that model in plain PyTorch, with one seed:

| Optimizer | Steps | Skipping idle heads | With zeros, as in a run |
|---|--:|--:|--:|
| SGD, momentum 0.9 | 90 | 0.739 | 0.591 |
| SGD, momentum 0.9 | 600 | 0.380 | 0.383 |
| Adam, 0.001 | 600 | 0.634 | 0.438 |
| Adam, 0.01 | 90 | 0.502 | 0.397 |
| Adam, 0.01 | 600 | 0.443 | 0.473 |

With SGD the difference passes. With Adam it acts like a higher rate for those weights.

**Fix.** `init` refuses a loop whose optimizer skips a weight that has had a gradient before, unless that is SGD without momentum. It names the weight, and advises `zero_grad(set_to_none=False)`. The loop then trains as the run does, and is accepted. To skip such a weight in the run, each gradient would have to say which tensors it has reached, [as for weight decay](unused-weights-decay.md). That would change the run format.

With that change to the six-headed script, `init` accepted it, and the export's weights were within 1% of the script's movement. The script `experts` in [sound_scripts.py](../sound_scripts.py) was refused at step 2 for the same reason. It now has that change, and `init` accepts it.

**A second fix.** The test sees only the weights that its 60 steps reach, so a head that fell idle later went on moving. A new run now [skips idle weights](../idle-weights.md) as PyTorch does, and Adam counts each weight's own steps. The refusal remains only for rounds and for fewer than 8 bits.

**Open.** Those runs, and stored ones, still move a weight that falls idle late. No expected failure shows this.

**Tests.** `tests/parity/test_idle_weights.py`, `tests/numeric/test_tensors.py`, and `test_a_run_skips_an_idle_head_if_its_loop_does` in `tests/tasks/test_script_loop.py`.
