# An amendment or a successor gave a script a larger step unchecked

**Found by** the author of `init`'s checks, and shown on a real peer by an independent test.

**How it showed.** `amend` and `init --from` raised `step_batches` from 1 to 4 for an unchanged script that counted its batches. That left a quarter of the steps at the same rate, and a count at a quarter of its pace. `init` refuses both.

**Cause.** The checks ran only for a run without an earlier one.

**Fix.** An amendment cannot change the script, so it may not raise the number. A successor that raises it needs `batch_is_divided` and a script with other code or another number of batches, and it gets the checks of buffers even if the run has trained. A run that keeps or lowers its number is as before. The cost is that sharing a script's steps later takes a successor.

**Test.** `test_an_amendment_cannot_give_a_step_more_of_a_scripts_batches` and the next in `tests/cli/test_amend_files.py`, and `test_a_trained_run_with_a_count_cannot_begin_to_share_its_steps` in `tests/tasks/test_script_loop.py`.
