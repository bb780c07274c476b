# A `TorchTask` trained another model than its code says

**Found by** an independent test of the clients.

**How it showed.** A loss with weights of its own, outside the model, was never trained or exported. A float64 buffer with the origin of some times was rounded by 60 s. A task that called `batch.indices` twice got the same draws twice, and trained only on a table's diagonal. Every command exited with 0.

**Cause.** Only a script has a loop to be compared with. The comparison with PyTorch used the same model and the same draws as the run.

**Fix.** Founding refuses a parameter outside the model that a batch gives a gradient, a float64 buffer that float32 cannot hold, and a second call of `batch.indices`. Giving that call new draws lost, because a task may rely on the repeat to match its inputs with its targets.

**Test.** `tests/tasks/test_omissions.py`.
