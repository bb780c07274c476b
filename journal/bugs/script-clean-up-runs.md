# A script's clean-up and its loop reached beyond the test (SC2, SC9, SC10)

**Found by** an independent test of scripts, and a review of the known bugs.

**How it showed.** A save in a `finally` clause or an `atexit` handler replaced the owner's trained checkpoint with untrained weights, in `init`, `join` and `export`. A signal handler passed `init`, and then stopped every peer. The tested loop changed a file that the script had mapped, and could use the network.

**Cause.** Closing the script's generator ran its clean-up outside any confinement, and its handlers stayed installed. The confinement replaced only the descriptors of open files.

**Fix.** A script that yields within a `try` or a `with` is never closed, not even when Python exits. Only the blocks of PyTorch, NumPy and the like that set a mode of the thread are ended, so that stored runs keep their bytes. A `return` within such a block is refused before the script runs. The script's handlers for the exit and for signals are dropped. The tested loop gets private copies of writable mappings, loses its sockets, and may open none. `init` says so if the kernel has no Landlock.

Closing the generator under a temporary ban on writing lost, because native writers would pass it. A refusal of `try` lost, because it would not protect the runs that are already founded.

**Cost.** Each build of such a script keeps its model's memory until the process ends. Mappings are made private only on Linux.

**Test.** `tests/tasks/test_script_leaves_files_alone.py`. In `tests/tasks/test_script_loop.py`, `test_a_loop_sends_nothing_to_a_server` and the case `mapped`.
