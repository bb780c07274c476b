# A limit on memory was taken for free memory (DK8, DK9)

**Found by** an independent test of storage.

**How it showed.** Under `ulimit -d`, a relay with a full disk held steps in memory until it ran out. A peer with 696 MB ran out at step 3, and one with 650 MB trained.

**Cause.** `free_memory` returned the whole limit. The choice of mapped files also left out the libraries, the activations and the pruned steps that a peer keeps in memory.

**Fix.** What the process or its cgroup holds is subtracted, and the choice goes by the whole forecast. So some peers that only just fitted now map their model, which takes more disk.

One of four members with 20M floats peaked at 825 MB, which is 1.26 times its forecast, and `ulimit` counted 962 MB, mostly for the stacks of 13 threads. So the margin went from 1.25 to 1.35, and those stacks are set aside under `ulimit`.

**Open.** With mapped files such a member takes about 600 MB, and runs out under a `ulimit -d` of 700 MB, although `init` names about 500. It then exits, and loses nothing. A second test saw it exit at step 24, with 553 MB resident where `init` had named 497. What the forecast leaves out was not traced. The expected failure, `test_the_forecast_covers_what_a_real_member_of_four_has_taken_with_mapped_files`, holds the forecast against that measurement, and runs no peer.

**Tests.** Those of `ulimit`, cgroups and the forecast in `tests/node/test_machines.py`.
