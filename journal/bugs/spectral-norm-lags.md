# The vectors of spectral norm lag behind PyTorch's

**Found by** [a test of models](../spectral-norm.md), and again by [a trial with fresh scripts](../fresh-scripts-and-data.md).

**How it shows.** `init` says that the task matches the script's loop. But while the weight's largest direction turns, the run estimates its norm otherwise than PyTorch does, and so trains a slightly different model.

**Cause.** A buffer that would cross zero [shrinks to a sixteenth instead](../rounding.md#running-statistics-and-moments), so that rounding cannot make a variance negative. The vectors of spectral norm are buffers, and their values often cross zero. The test against the loop does not apply that rule.

These are the distances from the two unit vectors of a run after four steps:

| Compared with | `_u` | `_v` |
|---|--:|--:|
| PyTorch | 0.033 | 0.019 |
| PyTorch with that rule | 0.001 | 0.005 |

**Fix.** At first founding refused spectral norm. From revision 2, a buffer that holds a negative value is known to be no variance, and crosses zero freely. That also mends stored runs and the means of BatchNorm, and the refusal is gone. A buffer without a negative value still makes its first crossing a step or two late, since it looks just like a variance.

**Test.** `test_a_run_has_pytorchs_vectors` in `tests/parity/test_spectral_norm.py`, and `tests/numeric/test_tensors.py`.
