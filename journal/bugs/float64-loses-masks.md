# Float64 lost a script's mask of missing values

**Found by** an independent test of training against plain PyTorch (T1).

**How it showed.** A script left out targets with `y != -99.9`, and was widened for its transposed convolution. The run succeeded with a loss of 110, where PyTorch reached 0.0009.

**Cause.** The data held float32's nearest number to -99.9, and was compared with Python's. Labels such as `(10 * y).long()` went wrong alike. Only exact gradients were ever held against PyTorch's.

**Fix.** There are two parts.

- A new run rounds data to float32 before it compares, truncates or buckets it. What the script itself keeps in float64, and what a weight has entered, is left alone. Stored runs keep their bytes.
- Widened gradients pass the comparisons of exact ones, at `init` and after every 64 batches. `init` also compares up to 128 batches one by one, which covers their examples. A task that fails is plain, or is refused if it asked for float64. A stored run that fails stops with the cause.

**Caches.** The comparison runs on the task that goes on to compute for the run. It reads the task's widened caches as float32. If a gradient meets a tensor that a comparison has left behind, the peer builds the task anew (`tasks/pytorch/leftovers.py`).

**A failed attempt.** A limit of 1% for single batches made a sound model plain, where a ReLU behind a norm tips in one batch of twelve. It is now 15% for one batch, and 1% for four together.

**Cost.** `init` takes up to three more seconds and eight gradients. Noting where each tensor comes from slows a gradient of many small operators: in three tries on a busy machine, a small LSTM took 62 to 85 ms for 30 to 57, and a convolutional model 100 to 149 for 95 to 140. A difference of another kind that only rare batches have can still pass, as in exact arithmetic.

**Test.** `tests/tasks/test_float64_like_pytorch.py`.
