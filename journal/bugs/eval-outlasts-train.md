# An `eval()` that `train()` does not undo changed the training

**Found by** an independent test of scripts.

**How it showed.** A model's `eval()` lowered a temperature, and nothing raised it again. The script trained without evaluating. The run succeeded with another model.

**Cause.** Peers call `eval()` and then `train()` before every batch.

**Fix.** If a module of a script's model has an `eval` or a `train` of its own, `init` compares two batches before the first `eval()` with the same two after it. It refuses the script by name if they differ.

**Cost.** Six more batches at `init` for such a model. A stored run goes on as it began while its script is unchanged.

**Limits of the fix.** It covers scripts, and only an effect that those batches show.

**Tests.** `test_an_eval_that_train_does_not_undo_is_refused` and `test_an_eval_that_leaves_training_alone_is_accepted` in `tests/tasks/test_script_side_effects.py`.

**Later.** [The test against the script's loop](../loop-test.md) has replaced that trial. `test_a_script_without_a_loop_is_held_against_a_usual_one` in `tests/tasks/test_script_loop.py` has the case `eval_outlasts_train`.
