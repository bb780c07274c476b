# `init` refused a script that standardizes its data

**Found by** an independent test of training against plain PyTorch (T8).

**How it showed.** With `x - x.mean()` in a script, `init` said that a second process rounds differently.

**Cause.** Torch's threads were set only once the script had made its data. So a process's first build added on all cores, and later ones on one.

**Fix.** Every build of a script has one thread until it makes its task. A variable for `init` alone would have left the same fault to `join --threads 4`. Such a peer now prepares its data more slowly.

**Test.** `test_a_script_prepares_its_data_on_one_thread_in_every_build`.
