# A checkpointed block was never trained if the optimizer lacked the layers before it

**Found by** an independent test of scripts.

**How it showed.** A partial fine-tune left its stem out of the optimizer, and ran the next block under a reentrant `checkpoint`. The run succeeded, that block never moved, and the loss was 0.563 for PyTorch's 0.172. Release 0.3.0 did the same. Rarer scripts lost an adversarial term or a teacher's update under `if x.requires_grad`, or a second optimizer that a gradient hook steps.

**Cause.** `ScriptTask` freezes what the optimizer lacks. A reentrant checkpoint whose inputs need no gradient records no graph.

**Fix.** `init` computes two batches with those weights frozen and two with them thawed. It refuses the script by name if other weights get a gradient, if the gradients' lengths differ by over 1%, or if a batch writes to other lacked weights. The losses may differ, since a penalty on a frozen weight is a constant.

An independent test of the fixes found that a head which starts at zero, with a penalty on all weights, hid such a block: the loss was 0.478 for 0.336. In the trial, a weight of all zeros now holds seeded noise.

**Cost.** For such a script, `init` takes four more batches, and memory for a copy of the model and all its gradients. A stored run that has this fault goes on as it began, but needs the edit before it reads its script again for an amendment or a successor. A dependence that neither trial batch shows is not seen.

**Tests.** `test_a_script_that_needs_what_its_optimizer_lacks_unfrozen_is_refused` and `test_one_that_does_not_is_accepted` in `tests/tasks/test_script_side_effects.py`.

**Later.** [The test against the script's loop](../loop-test.md) has replaced that trial. `test_a_script_without_a_loop_is_held_against_a_usual_one` in `tests/tasks/test_script_loop.py` has the case `reentrant_checkpoint`.
