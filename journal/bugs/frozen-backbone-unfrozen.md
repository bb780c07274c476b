# A part in evaluation mode was trained in training mode (M9)

Found by an independent test of the connectors to users' models. A frozen backbone's running statistics changed.

**Cause.** Every batch began with `model.train()`.

**Fix.** The modules that are in evaluation mode when the task is built stay so. That is not taken for a choice if the whole model is, or for a trainable part that has `from_pretrained`, which returns its models so.
The first version stopped there, and failed the parity test of stages taken out of a pretrained ResNet. So if any trainable matrix is in evaluation mode, only frozen parts stay in it.

**Cost.** A trainable backbone that is meant to stay in evaluation mode needs `eval()` in the loss, as before. A script whose loop undid its own `eval()` with `model.train()` must now call that before it hands the model over. Frozen statistics stay in the vector, so that earlier runs keep their tables.

**Test.** `test_a_part_that_the_script_put_in_evaluation_mode_keeps_its_statistics` in `tests/tasks/test_script_like_pytorch.py`.

**A resting backbone that is not frozen.** An independent test of scripts found one that is in `eval()` and is called under `no_grad`. It was taken for freshly loaded, so its running statistics moved, and the loss was 0.384 for PyTorch's 0.414. An attempt counted matrices that get no gradient as frozen. That mended this script, and broke one whose loop begins with `model.train()`, since both hand over the same objects. Now [the test against the script's loop](../loop-test.md) refuses the first and founds the second. See `test_a_resting_part_that_a_swarm_would_wake_is_refused`, and the sound case `woken_backbone`, in `tests/tasks/test_script_loop.py`.
