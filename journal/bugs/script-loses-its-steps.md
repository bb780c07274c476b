# A swarm undertrained a script in silence

**Found by** reading how format 7 sizes a step. It was never released.

**How it showed.** A script's run read the script's batches once, about one for each member in a step, at the script's own rate. So B members took a B-th of its steps.

We replayed three scripts in plain PyTorch, each with a cosine schedule and clipping. `digits` is `examples/train_digits.py`, with 60 steps of AdamW. `cnn` learns scikit-learn's handwritten digits in 812 steps of SGD with momentum. `chars` predicts a character of Python from the last eight, in 1,500 steps of AdamW. A cell has the held-out loss and accuracy, as means of three seeds.

| Rule | B | `digits` | `cnn` | `chars` |
|---|--:|---|---|---|
| **The script itself** | 1 | **0.48, 87%** | **0.34, 93%** | **2.34, 41%** |
| The same batches in a B-th of the steps, which was the bug | 4 | 1.33, 67% | 0.39, 90% | 2.53, 36% |
| | 16 | 2.01, 41% | 1.05, 78% | 2.81, 30% |
| | 100 | 2.18, 29% | 2.29, 16% | 3.52, 25% |
| Likewise, with the rate times B for SGD and times its root for AdamW | 4 | 0.72, 83% | 0.33, 94% | 2.36, 40% |
| | 16 | 1.32, 68% | 0.47, 92% | 2.48, 37% |
| | 100 | 2.64, 24% | 1.77, 37% | 2.86, 29% |
| The same steps on B times the epochs, as in format 6 | 4 | 0.33, 91% | 0.39, 93% | 2.29, 44% |
| | 16 | 0.27, 91% | 0.44, 92% | 2.55, 44% |
| | 100 | 0.25, 92% | 0.52, 91% | 3.50, 43% |

We expected format 6's rule to be the safe one. It keeps the accuracy, but it overfits, and at B = 100 its loss on `chars` is as bad as the bug's.

**Cause.** A script's rate, batch and length were tuned together, and nothing that `init` can see says how far they may be traded for each other.

**Fix.** By default a script's step has one batch, so the run takes the script's own steps. Only one crew then computes. `init` says how to share a step: divide `batch_size`, and give the divisor as `step_batches`. A run that counts in steps goes on doing so when its script's length changes, where it used to fall back on batches.

**Not built.** The swarm could split the script's batch by itself. That is right only if the loss is a plain mean over rows, which batch normalization, contrastive losses and means over tokens are not, and dropout's noise keeps `init` from testing it. It also saves time only where one gradient takes longer than an exchange. So pooling gains a script nothing until its author shares the step.

**Test.** `test_a_script_keeps_its_steps_however_many_train_unless_the_file_shares_them` in `tests/cli/test_amend_files.py`, and `test_the_example_matches_its_loop_and_learns` in `tests/tasks/test_script_rows.py`, which now has four peers.
