# The costs that a volunteer agreed to left out the base model

**Found by** comparing what `join` promised with what a real volunteer took.

**How it showed.** For an adapter on SmolLM2-135M, `join` promised 155 MB of memory and 63 MB of download. The peer took 1.8 GB and over 273 MB. `init` also left the model out of the organizer's upload.

**Cause.** The figures covered only the exchange of the trained weights.

**Fix.** The totals include the shards, and the memory includes libraries, frozen weights and activations. The memory is still [an estimate](../memory.md), which for a custom task lacks its activations and data.

**Tests.** `tests/cli/test_costs.py`.
