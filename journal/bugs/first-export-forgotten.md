# An interrupted first export was never made up (J12)

**Found by** an independent test of the operator's tools.

**How it showed.** Ctrl-C came just after the first step that was due. The next `join` exported the later ones, and never that one.

**Cause.** A folder with no finished export counted as new, and so began at the present step.

**Fix.** The record gets the step at which the exporter first saw the run.

**Cost.** One small write at the first step, and one before each export.

**Test.** `test_an_interrupted_first_export_is_made_up_and_runs_no_module_of_the_working_folder` in `tests/cli/test_export_every.py`.
