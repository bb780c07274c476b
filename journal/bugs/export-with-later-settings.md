# `export` wrote a step with the task and the settings of later ones (OP3, OP11)

**Found by** independent tests of the operator's tools and of the clients.

**How it showed.** After a successor raised LoRA's `alpha`, an earlier step's export had other weights under the same state hash. After any successor, an earlier step could lose its moving average, as "worse than the run's start". After new data, its card had the loss on that data. An earlier run's last step was denied once the successor had pruned its start.

**Cause.** Only the parameters came from the step's run. The task, the first loss and the credit came from the folder's latest settings.

**Fix.** A model is found together with its reader, and everything else follows from that pair: the version of the run at that step, its task and its ledger. The step at which a successor starts belongs to the run that took it. If the folder has dropped a step's data, the export says that it has not measured the loss. A successor cannot change an adapter's scale. Exporting a successor that has no step yet builds the task twice.

**Test.** `tests/cli/test_export_history.py`.
