# A migrated script could use its optimizer in a late batch unnoticed

**Found by** a review of the known bugs. Release 0.4.0 had noticed it.

**How it showed.** A batch that read the rate or the optimizer's state got their first values, and one that set the rate had no effect.

**Cause.** Only the scripts of new runs had their optimizer emptied.

**Fix.** It is now emptied during each gradient of a script that 0.4.0 founded. That release accepted a script that only looks at its optimizer, to print the rate for example. So a script that uses it in a peer's first gradient keeps it, and its run keeps its bytes. The cost is that a script which only looks at it in late batches now stops its peers with an error that names the use.

**Test.** `test_a_migrated_script_gives_no_gradient_for_a_late_batch_that_uses_its_optimizer` in `tests/tasks/test_script_side_effects.py`.
