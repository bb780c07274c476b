# `init` refused a script whose helper seeds torch when it is imported

**Found by** an independent test of the clients and connectors.

**How it showed.** It blamed unseeded randomness.

**Cause.** `init` builds a script twice, and ran only the named module anew. So its second build differed from a fresh process's.

**Fix.** Every build of a script runs its helpers anew.

**Cost.** Like the script itself, a helper must bear being imported twice in one process.

**Test.** `tests/tasks/test_script_like_pytorch.py`, `test_a_script_whose_helper_seeds_torch_is_built_alike_each_time`.
