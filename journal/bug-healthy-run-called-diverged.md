# A healthy run with a moving average is ended as diverged

**Found by** an independent test of tasks.

**How it showed.** With six BatchNorm layers, a weight decay of 0.005 and `average_decay = 0.999`, a peer gave up at step 240 of 640 over a held-out loss of 23.6. That step's own parameters had a loss of 0.218. `export` then wrote the bad average without a warning.

**Cause.** The watch judges the average, which plays no part in training. Its weights lag, and are paired with the last step's running statistics. `export` checks the parameters and writes the average.

**Open.** No fix has been tried. The test covers the false end, and not the export.

**Test.** `test_a_lagging_average_does_not_end_a_healthy_run` in `tests/tasks/test_whole_runs.py` is expected to fail.
