# A weight that the loss unfroze later was never trained

**Found by** an independent test of tasks.

**How it showed.** The loss turned on `requires_grad` for a backbone after 100 steps. The run succeeded, with a held-out loss of 0.41 for PyTorch's 0.039.

**Cause.** A tensor's role comes from the build. Of a fixed tensor only the values were checked, and its gradient was dropped.

**Fix.** A call is refused by name if it gives a gradient to a frozen parameter, or leaves a trained one frozen. The second would reach the next batch, which may be an audit of an earlier step. A script's parameter that its optimizer lacks may get a gradient, as in PyTorch. Freezing and unfreezing within one batch stays allowed.

**Cost.** A script that freezes two networks in turn must detach them instead. A change that comes late stops the peers late. Runs that were founded before revision 2 go on as they began.

**Test.** `test_a_batch_that_does_so_only_later_gives_no_gradient` in `tests/tasks/test_script_side_effects.py`.
