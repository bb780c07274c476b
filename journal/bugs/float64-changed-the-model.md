# Float64 changed a model's epsilons, and refused functions that check types

**Found by** comparing over 50 common layers and losses in float64 with PyTorch's float32.

**Cause.** `nn.RMSNorm` and `torch.finfo(x.dtype)` take their epsilon from the tensor's type, so the swarm trained another function than the export computes. On small inputs the norm's gradient was 34% off, without a word.
Functions such as `inner`, `prelu` and `quantile` refuse mixed types, as did a checkpointed convolution, so those runs fell back to plain arithmetic.

**Fix.** The limits stay those of float32, also while a checkpoint is computed again. A function that fails and writes to no argument is called again with widened ones.
A recurrent layer that gets float32 data by keyword, and a gradient through a NumPy buffer of float32, still make a run plain.

**Test.** Four cases of `test_a_widened_gradient_is_pytorchs_own` in `tests/tasks/test_float64.py`.
