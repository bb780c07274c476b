# A script's helper module kept a damaged file, and its honest peer was banned

Found by an independent test of tasks. A peer noticed the damage and unpacked the file again, but was banned four steps later. A review of 0.3.0 lists what remained as Z17.

**Cause.** A rebuild ran only the named module anew. A helper that had mapped the file kept the old, unlinked copy, which no watch covered. A `task_factory`'s module was not run anew at all.

**Fix.** When a peer builds a custom task again, it first forgets the modules in the task's package or beside it that the task imported.

**Limits of the fix.** A helper that cannot be imported twice stops the peer, which is safe.

**What lost.** Distant modules of one file were run anew too. An independent test of the fixes found that a distant package then kept the old copy of such a module, while the script had a new one. A usual layout, with `config.py` and `models/` above `scripts/`, computed other gradients after a rebuild, and `init` refused it. That was undone, and `test_a_rebuilt_script_shares_a_distant_module_with_the_package_that_uses_it` guards it.

**Open.** A cache inside an installed library, or in a helper on another entry of `PYTHONPATH`, survives. The peer then signs gradients of the damaged file, which do not count, and is suspended. Only a new process drops those, and the peer [starts one](../convictions.md) after that conviction, as `tests/cli/test_faulty_machine.py` shows. So the fault costs one suspension of 8 tries.
`test_a_rebuilt_script_drops_what_a_distant_helper_read_from_a_damaged_file` in `tests/tasks/test_other_machines.py` is a strict expected failure.

**Test.** `tests/tasks/test_other_machines.py`, `test_a_rebuilt_script_drops_what_its_helper_read_from_a_damaged_file`.
