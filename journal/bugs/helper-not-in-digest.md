# A volunteer with another version of a script's helper was admitted and then banned

Found by an independent test of tasks. `train.py` imported `augment.py`, which differed in a rare branch on one machine. A review of 0.3.0 lists what remained as Z17.

**Cause.** The run's digest covered one file, or one package.

**Fix.** It also covers the modules and packages beside that one which it imports, directly or not. They are found by parsing, so no code runs before the check.

**Limits of the fix.** A migrated run keeps its old digest.

**Open.** Installed libraries are not followed, nor the helpers of [a script that lies among them](installed-script-refused.md). Only the machine's test covers those, so a version that differs in rare batches is admitted and then suspended. Peers must be free to have other builds of PyTorch, but the task's other libraries could be compared. That was not tried.
`test_a_volunteer_whose_library_differs_in_a_rare_branch_is_refused` in `tests/tasks/test_helpers.py` is a strict expected failure.

**Test.** `tests/tasks/test_other_machines.py`, `test_a_volunteer_with_another_version_of_a_helper_is_refused`.

## Modules that parsing cannot find

A module that was loaded with `importlib` or `runpy`, or from another entry of Python's path, still escaped.

**Fix.** Each Python file that runs or is read while the task is imported or built counts as a [configuration file](configuration-files-unchecked.md), unless the digest has it. Its name begins with its packages, so that one `__init__.py` is not taken for another. A folder with a `.dist-info` holds libraries, which may differ.

**Cost.** If the founder and a volunteer both run a library from a checkout, the modules that a build loads must be the same.

**Test.** `test_another_version_of_a_file_that_the_digest_lacks_is_refused` and the next two in `tests/tasks/test_helpers.py`.

**A module that only a gradient loads** escaped that too, and its volunteer was banned by step 22. Trial batches are now noted like the build. A peer looks such a module up on its path before it starts, and compares it again when a batch loads it. The founder also lists any other file that this look-up finds on its own machine, so a namesake locks nobody out. A module that founding never saw makes the peer refuse that batch, as an unknown file does. Migrated runs are spared that, since their founders noted no modules.

**Regressions,** found by an independent test of that fix. A script that saved a copy of its folder's code made all of it part of the run, so copying no longer counts. A helper in the digest was taken for another file of its name, which locked the founder out. The last two tests in `tests/tasks/test_helpers.py` show these.
