# A batch could read or write its script's optimizer unseen

**Found by** an independent test of tasks.

**How it showed.** Three scripts ended without an error and with a wrong model. One set its own rate in the loss, and reached a held-out loss of 0.38 for PyTorch's 0.034. One read the step from `optimizer.state`: 3.1 for 0.044. One read the rate with `group.get("lr")`.

**Cause.** No peer steps the script's optimizer. Its groups were watched only if there was a scheduler, only for `group["lr"]`, and only through stand-ins, which a group that the script had kept did not pass. Nothing watched writes, the state, or the backward pass.

**Fix.** In `tasks/pytorch/schedule_readings.py`, around both passes of each batch:

- The settings must be as they were built, after an evaluation too. A comparison with the batch before would miss a value that founding's trials had written already.
- A read of `optimizer.state` is refused by name. So is a script that keeps that dictionary, since no watch would see it read.
- The real groups get keys that notice a look-up of the rate or the momentum, by whatever method. The guard then repeats the batch with other values, as before.

Repeating every batch of a script that keeps a group was dropped: any script that passes groups to its optimizer keeps them.

An independent test of the fix stepped a second optimizer in the loss, for a part of the model that the first lacked. That part was frozen, and the run succeeded without training it. A batch that steps any optimizer of the model's parameters is now refused by name.

**Cost.** A batch may not even log the optimizer's state. `metrics` may.

**Limits of the fix.** Runs that were founded before revision 2 go on as they began.

**The last fix.** A rate that a late batch took from `group.values()` by its position was still not noticed. A subclass of `float` that notices its use failed, since `math.sqrt` and `torch.tensor` read it unseen. So a new run [empties the optimizer and the scheduler](../loop-test.md) instead, in `tasks/pytorch/emptied.py`, and any use of them raises. That replaces the watches above, in stored runs too, and a script can no longer log its rate in the loss.

**Tests.** The first four in `tests/tasks/test_script_side_effects.py`.
