# A script's moving average stayed near its first weights

**Found by** reading how a script's settings are fitted to a run of format 7.

**How it showed.** A script's run shares out the script's batches, so with 100 batches in a step it takes a hundredth of the steps. The schedule was fitted to that, but `average_decay` still applied once in a step. By arithmetic, a script of 10,000 steps with a decay of 0.999 would have exported an average that is 90% the weights after the first step. No such run was trained.

**Fix.** In a run that ends by its batches, the decay is raised to the power of `step_batches`, as it already was for the length of a round. An amendment or a successor keeps the run's decay unless the script's has changed. `test_the_moving_average_spans_as_many_batches_as_the_scripts` failed before the fix.
