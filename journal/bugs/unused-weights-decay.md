# Weight decay erased unused weights, and was wrong for those that few batches reach (M10)

Found by an independent test of the connectors to users' models. An unused head had 62% of its size after 960 steps, where PyTorch left it alone.

**Cause.** Such a weight gets zeros, and the swarm's optimizer decays every trained float.

**Fix.** A script's weights to which no trial batch gives a gradient go into a group without decay.

**The rest is refused.** A weight that only some batches reach would decay in every step. `init` now measures that share on 32 whole batches, if any of eight small ones misses a weight, and refuses over 2% of extra decay in the run. Either of its remedies makes the swarm and PyTorch agree. A weight that all 32 miss does not decay, where PyTorch would decay it in a few steps of a hundred. A `TorchTask` has no PyTorch optimizer to match.

**Test.** `test_a_weight_that_gets_no_gradient_does_not_decay` in `tests/tasks/test_script_like_pytorch.py`.

`test_decay_of_a_weight_that_few_batches_reach_is_refused_with_advice_that_works` covers the refusal.

**A failed attempt.** We tried multiplying a weight's decay by the share of batches that reach it, in plain PyTorch with zeros in place of missing gradients. One row in 256 reached a head whose target was 1, and each peer took 32 rows. These are its mean values after 5,000 steps, with one seed:

| Optimizer | Peers | The script's batch | PyTorch | Full decay | Scaled decay |
|---|---|---|---|---|---|
| SGD | 1 | 32 | 0.73 | 0.27 | 0.73 |
| SGD | 16 | 32 | 0.73 | 0.29 | 0.78 |
| SGD | 16 | 512 | 0.32 | 0.29 | 0.78 |
| AdamW | 1 | 32 | 0.73 | 0.50 | 0.88 |
| AdamW | 16 | 32 | 0.73 | 0.85 | 1.01 |
| AdamW | 16 | 512 | 0.86 | 0.85 | 1.01 |

Scaling spoils the scripts whose batch was divided among the peers, which match today, and `init` cannot tell those from the others. A refusal would hit them too. A true fix skips a tensor in each step in which no peer reached it, which changes the update that all peers must agree on.

Skipping a tensor whose aggregate is all zero would not do either. Tiles and slices carry their rounding errors, so after one step that reached a tensor, its aggregate stayed above zero for nine more. Each input would have to say which tensors it reached, and audits would have to check that.
