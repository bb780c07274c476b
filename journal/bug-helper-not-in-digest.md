# A volunteer with another version of a script's helper was admitted and then banned

Found by an independent test of tasks. `train.py` imported `augment.py`, which differed in a rare branch on one machine.

**Cause.** The run's digest covered one file, or one package.

**Fix.** It also covers the modules and packages beside that one which it imports, directly or not. They are found by parsing, so no code runs before the check.

**Limits.** A migrated run keeps its old digest. Installed libraries, other entries of `PYTHONPATH` and `importlib.import_module` are not followed.

**Test.** `tests/tasks/test_other_machines.py`, `test_a_volunteer_with_another_version_of_a_helper_is_refused`.
