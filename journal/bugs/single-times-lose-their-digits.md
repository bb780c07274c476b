# A script's single numbers in float64 were compared in float32

**Found by** an independent test of the fixes, in one process. It came with [the masks' fix](float64-loses-masks.md), and was never released.

**How it showed.** With times in float64, `times[5] > times[2]` was false. `init` would make such a run plain, if one of its batches showed that.

**Cause.** A tensor without axes never had a say in a call's type. In torch it has one where no array of floats takes part.

**Fix.** The rule is now torch's.

**A batch's own float64.** Values that a batch made with `.double()` or a `dtype` were compared in float32 too, since `x.dtype` also gives float64 in a widened script. `tasks/pytorch/casts.py` now follows `.double()` and `type_as`, whose meaning is certain. Data enters with its float32 value.

**A cast by `dtype`.** A `dtype` of float64 changes nothing. So `y.to(torch.float64)` is compared in float32, and `y.double().to(y.dtype)` in float64. `init` made such a run plain, unless only rare or late batches differed. Two attempts failed:

- Reading the names in the caller's bytecode [differed between versions of Python](gradient-depends-on-bytecode.md).
- Letting a widened tensor's `dtype` give float32 mended both casts, but lost the mask in `y.to(out.detach().dtype) == 0.7`. Nothing marks a tensor that a weight has entered and that needs no gradient. Marking all of those has not been tried.

No test can clear a late batch. Founding first read the task's source for such casts, which missed those in libraries. Now it widens no custom task unless the run file asks for it, or the run that it continues was widened. The cost is that a custom task which cannot be exact is plain by default, and admits only similar machines.

**Limit.** In a task that asks for float64, a cast that only late batches reach still gives the wrong type. No rule on calls can mend that: `y.to(torch.float64) == 0.7` and `y.to(out.dtype) == 0.7` make the very same calls in a widened task, and PyTorch gives them different answers. Only a `dtype` that lies about every widened tensor could part them, which would change what all libraries see. The two strict expected failures in `tests/tasks/test_float64_like_pytorch.py` show the wrong comparison.

**Tests.** `test_a_script_is_not_widened_unasked`, `test_a_custom_task_is_widened_unasked_only_if_its_earlier_run_was`, `test_masks_and_labels_are_those_of_pytorch`, and `tests/tasks/test_generated_scripts.py`.
