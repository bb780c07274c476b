# A task with autocast got honest peers suspended

**Found by** an independent comparison with PyTorch. Among four honest peers on two kinds of processor, one was suspended and one was unfit by step 25.

**Cause.** Autocast has no exact version, so founding fell back on plain arithmetic. One last bit of bfloat16 is several times an audit's tolerance. Processors differ by one only in some batches, so the founder's comparison passed.

**Fix.** In the batches and evaluations of a `TorchTask` or a script, autocast casts to float32 on every device. The same four peers then took 160 steps with nobody punished or unfit. Runs of one peer that formats 3 and 5 had trained under autocast were migrated, and trained on. No GPU was tried.
Founding also watches four batches of a plain task, and refuses it if a tensor of 16 bits still needs a gradient.

**What lost.** The first fix was that refusal alone. It could not serve a migrated run, whose code cannot be edited, and a founder without a GPU never saw `autocast("cuda")` at work. Turning autocast off would stop a task that gives it data of 16 bits, since nothing would widen that.

**A migrated run's own casts** stay. [The machine's test](../one-check.md) now demands the same bytes, and so turns away a processor that rounds them otherwise before it can be punished (`tests/tasks/test_calibrate.py`).

**A plain `Task` that calls PyTorch itself (Z19)** was not watched, and could be founded in 16 bits. Founding now watches four of its batches too, and refuses it. Its autocast is not widened.

**Limits of the fix.** A cast that none of the four batches makes is not seen, nor is a `Task` that overrides `test_accuracy` or promises to be `bit_reproducible`.

**Test.** `tests/tasks/test_half_precision.py`.
