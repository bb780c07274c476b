# The vectors of spectral norm lag behind PyTorch's

**Found by** [a test of models](../spectral-norm.md), and again by [a trial with fresh scripts](../fresh-scripts-and-data.md).

**How it shows.** `init` says that the task matches the script's loop. But while the weight's largest direction turns, the run estimates its norm otherwise than PyTorch does, and so trains a slightly different model.

**Cause.** A buffer that would cross zero [shrinks to a sixteenth instead](../rounding.md#running-statistics-and-moments), so that rounding cannot make a variance negative. The vectors of spectral norm are buffers, and their values often cross zero. The test against the loop does not apply that rule.

These are the distances from the two unit vectors of a run after four steps:

| Compared with | `_u` | `_v` |
|---|--:|--:|
| PyTorch | 0.033 | 0.019 |
| PyTorch with that rule | 0.001 | 0.005 |

**Fix.** Founding refuses a buffer that a batch changes and leaves with a length of one. That finds both of PyTorch's spectral norms, and one that is written by hand. The cost is that such a model cannot be trained, although the one in the test of parity had reached PyTorch's loss.

Runs that are already founded keep the lag. A run could spare the buffers that hold negative values from the start, since those are no variances. That would change how a step is applied, and was not tried.

**Test.** `test_spectral_norm_is_refused` in `tests/parity/test_spectral_norm.py`. Beside it, `test_a_stored_run_has_pytorchs_vectors` is a strict expected failure that shows the lag, and the test of parity still holds such a run to PyTorch's loss.
