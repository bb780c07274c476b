# Following a successor with new data deleted the earlier run's last copies

Found by an independent check of a recorded load. The volunteers held a run's data between them. They followed a successor on other data, and 14 of 50 shards then existed nowhere, so the promised `switch` back paused for good.

**Cause.** Only a source kept its batches with the earlier run. Everybody else's counted as strange files, which are deleted first.

**Fix.** Every member keeps its share with the earlier run, unless the successor has the same batches. The folder then holds both shares until its owner deletes that run, and the command says so if this passes the disk limit.

**Test.** `test_a_volunteer_keeps_its_share_of_data_that_the_successor_would_not_keep` in `tests/cli/test_successor_chains.py`.
