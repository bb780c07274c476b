# Tensors of a module outside the model got honest peers suspended

**Found by** an independent test of tasks.

**How it showed.** The loss used a criterion that counted its calls in a buffer, or a mean teacher, and neither was a part of the model. An honest peer was suspended for a wrong gradient, and the runs stood still.

**Cause.** The guard's snapshot left the parameters and buffers of every layer to the table, which has only the model's.

**Fix.** It now leaves out only what a table holds, and takes a checksum of the rest. A buffer is judged as any other state is, so a cache is allowed. In a new run, a parameter outside a `TorchTask`'s model may not be written at all: a copy that is refreshed every hundred steps looks like a cache, and a moving average stands still at the first step. A norm layer's statistics are left out while it only writes them, and so are the trainable weights of a task that has no table.

**Cost.** Each gradient reads such tensors twice more. A stored run with such a counter now stops by name, even if nothing reads the count.

**Limits of the fix.** A buffer that one batch sets, and a repeat leaves alone, passes for a cache. That is [rare hidden state](rare-hidden-state.md).

**Tests.** The first two in `tests/tasks/test_script_side_effects.py`, and `test_what_changes_no_gradient_is_accepted`.
