# A run's packing changed a script's model (BA3, SC6, SC7)

**Found by** independent tests of scripts and of what a step computes.

**How it showed.** A count of batches in a buffer was 3.9977 after four steps, so a term for every fourth batch never ran. With `step_batches = 4`, such a count ran at a quarter of its pace. A BatchNorm on sizes in bytes was exported with a thousandth of its variance. Each time `init` had said that the task matches its loop.

**Cause.** The test against the loop used exact buffers, one batch in a step, and PyTorch's optimizer. A run rounds each change, takes the mean of a step's batches, and cuts values above 2^40.

**Fix.** Founding packs a real update of every custom task, and refuses one that comes out cut. It finds a counter by its equal strides. It refuses the counter if a script's step has several batches, or if the gradient at a whole count differs from those on both sides of it. Zero is among the counts that it tries, so a test for every 500th batch shows at once. A script's tested steps are also repeated with the real packing and optimizer. The cost is up to 38 more gradients in a founding.

A value above 2^40 that first came in a later batch was still cut without a word. That batch now fails, like one whose gradient is not finite, so the run names it and leaves it out. If the founder's batches fail too, the run has diverged. This needed no revision, since signing *failed* convicts nobody. It costs one more read of each update.

**Test.** `test_what_a_runs_packing_would_change_is_refused` in `tests/tasks/test_script_loop.py`, and `test_a_batch_whose_gradient_the_packing_would_cut_is_left_out_and_named` in `tests/faults/test_failing_batches.py`.
