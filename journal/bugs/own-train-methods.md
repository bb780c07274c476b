# Models with a `train()` of their own trained otherwise, were refused, or could not be exported

**Found by** an independent test of scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A part that the script keeps in evaluation mode behaved as in training, for a loss of 0.503 where PyTorch has 0.414. If its `eval()` froze it, the script was refused | after the model's `train()`, only the part's flag was put back | the part gets `train(False)`, and pieces of it that train get `train(True)` |
| A model whose `train()` returns nothing trained to the end, and `export` failed | the result of `eval()` was taken for the model | the model itself is passed on |
| A model with `requires_grad_(mode)` in its `train()` was refused, although 0.3.0 trained it well | an evaluation left its weights frozen | after such an evaluation, `train()` may thaw them before they are checked |
| A `train` that was set on the model, and froze a part, was refused | only classes were searched for such a method | instances are searched too |
| With a scheduler, a `train()` that thaws what the optimizer lacks crashed `init`, or was taken for a reading of the rate | the trial batches compared different lists of weights, and began with old gradients | the list is made once, and each trial clears it first |

**Cost.** None. The first, third and fourth apply only to runs founded at revision 2, so a stored run keeps its gradients.

**Tests.** In `tests/tasks/test_script_side_effects.py`: `test_a_part_that_is_kept_in_evaluation_mode_is_told_so`, `test_in_a_stored_run_only_its_flag_is_set`, `test_a_train_method_need_not_return_the_model`, `test_train_may_thaw_what_eval_froze` and `test_a_train_method_may_be_set_on_the_model_itself`. The last row's test was deleted with the watch on the scheduler.

**A refusal that stays.** `init` refuses a weight which is built frozen, is in the optimizer, and is thawed by `train()`. Release 0.3.0 silently left it untrained. An attempt let `train()` thaw it. That trained the script as PyTorch does, but a weight with a group of its own silently got another group's rate, and moved eight times too far. The refusal names the edit, which takes one line, so we keep it. See `test_train_may_not_thaw_a_weight_that_was_built_frozen`.
