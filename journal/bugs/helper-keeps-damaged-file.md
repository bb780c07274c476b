# A script's helper module kept a damaged file, and its honest peer was banned

Found by an independent test of tasks. A peer noticed the damage and unpacked the file again, but was banned four steps later. A review of 0.3.0 lists what remained as Z17.

**Cause.** A rebuild ran only the named module anew. A helper that had mapped the file kept the old, unlinked copy, which no watch covered. A `task_factory`'s module was not run anew at all.

**Fix.** When a peer builds a custom task again, it first forgets the modules in the task's package or beside it that the task imported. So it does those of one file in any other folder that holds no installed libraries.

**Limits of the fix.** A helper that cannot be imported twice stops the peer, which is safe.

**Open.** A cache inside an installed library, or in a package on another entry of `PYTHONPATH`, survives. The peer then signs gradients of the damaged file, which do not count, and is suspended. Such a package may be a library that cannot be imported twice. Only a new process would drop those safely, and that was not tried.
One case of `test_a_rebuilt_script_drops_what_a_distant_helper_read_from_a_damaged_file` in `tests/tasks/test_other_machines.py` is a strict expected failure.

**Test.** `tests/tasks/test_other_machines.py`, `test_a_rebuilt_script_drops_what_its_helper_read_from_a_damaged_file`.
