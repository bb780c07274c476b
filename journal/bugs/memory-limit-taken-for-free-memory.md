# A limit on memory was taken for free memory (DK8, DK9)

**Found by** an independent test of storage.

**How it showed.** Under `ulimit -d`, a relay with a full disk held steps in memory until it ran out. A peer with 696 MB ran out at step 3, and one with 650 MB trained.

**Cause.** `free_memory` returned the whole limit. The choice of mapped files also left out the libraries, the activations and the pruned steps that a peer keeps in memory.

**Fix.** What the process or its cgroup holds is subtracted, and the choice goes by the whole forecast. So some peers that only just fitted now map their model, which takes more disk.

**Tests.** The last three in `tests/node/test_machines.py`.
