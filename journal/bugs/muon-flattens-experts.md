# Muon took all experts of a layer for one matrix

**Found by** an independent test of tasks and data.

**How it showed.** A tiny Mixtral ended at a loss of 1.86, and at 1.44 with PyTorch's Muon on each expert.

**Cause.** transformers stores a layer's experts in one tensor of three axes, which was flattened like a convolution.

**Fix.** The table marks it as a `"stack"`, and both optimizers take each of its matrices alone. The experts' biases go to AdamW.

**Other names.** At first a stack was known only by `expert` or `moe` in its name or its module's class. Founding now also watches one batch, and takes a tensor for a stack if that picks matrices from it, or multiplies by each. `test_experts_are_known_under_any_name` shows that.

**Cost.** Muon takes longer on such a model. A run that 0.3.0 founded keeps the fault, since its bytes must not change. Its successor is mended.

**Test.** `test_muon_moves_each_expert_as_a_matrix_of_its_own` in `tests/tasks/test_revised_tasks.py`. Its tests of stored runs pass on 0.3.0 too.
