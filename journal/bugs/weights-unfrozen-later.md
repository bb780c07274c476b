# A weight that the loss unfroze later was never trained

**Found by** an independent test of tasks.

**How it showed.** The loss turned on `requires_grad` for a backbone after 100 steps. The run succeeded, with a held-out loss of 0.41 for PyTorch's 0.039.

**Cause.** A tensor's role comes from the build. Of a fixed tensor only the values were checked, and its gradient was dropped.

**Fix.** A call is refused by name if it gives a gradient to a frozen parameter, or leaves a trained one frozen. The second would reach the next batch, which may be an audit of an earlier step. A script's parameter that its optimizer lacks may get a gradient, as in PyTorch. Freezing and unfreezing within one batch stays allowed.

**That refused a sound model**, as an independent test of the fix found: one whose `train()` freezes its norms or its first stages, as many backbones do. In a new run, such a model's `train()` is now called before the roles are read. Release 0.3.0 counted those weights as trained, and decayed them, so the successor of such a run needs a `train()` that leaves them trainable. An independent test of scripts found that `init --from` said only "keep the model". It now names the weight and that edit, and so does the changelog. The edit goes in a copy of the module, since founding a successor needs the earlier code too.

**Cost.** A script that freezes two networks in turn must detach them instead. A change that comes late stops the peers late. Runs that were founded before revision 2 go on as they began.

**Tests.** `test_a_batch_that_does_so_only_later_gives_no_gradient`, `test_a_successor_names_the_weight_that_its_stored_run_trained` and `test_what_a_models_train_method_freezes_is_frozen` in `tests/tasks/test_script_side_effects.py`.
