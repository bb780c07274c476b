# Weight decay erased weights that got no gradient (M10)

Found by an independent test of the connectors to users' models. An unused head had 62% of its size after 960 steps, where PyTorch left it alone.

**Cause.** Such a weight gets zeros, and the swarm's optimizer decays every trained float.

**Fix.** A script's weights to which none of 64 small trial batches gives a gradient go into a group without decay. The trial ends once every weight has had one, which is usually at once.

**Limit.** A weight that only some batches reach decays in every step, or in none if the trial missed it. A `TorchTask` has no PyTorch optimizer to match, and is unchanged.

**Test.** `test_a_weight_that_gets_no_gradient_does_not_decay` in `tests/tasks/test_script_like_pytorch.py`.
