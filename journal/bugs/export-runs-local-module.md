# `--export-every` ran Python files of the working folder (J13)

**Found by** an independent test of the operator's tools.

**How it showed.** An unrelated `tokenize.py` in the working folder ran at each export.

**Cause.** The export began with `python -m`, which puts the working folder first on the module path.

**Fix.** It begins with `-P` and the peer's own module path. With `-P` alone, it would miss a task that a peer started by `python -m swarmgrad` finds. The twin, the dashboard and the launcher already had `-P`.

**Cost.** None.

**Test.** `test_an_interrupted_first_export_is_made_up_and_runs_no_module_of_the_working_folder` in `tests/cli/test_export_every.py`.
