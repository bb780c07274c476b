# A script's successor took all its epochs again

**Found by** an independent test of the operator's tools.

**How it showed.** A script had run 2 epochs, and its successor asked for 3, as `init` advises. Each row was learnt 5 times. Cutting 40 epochs to 30 after the 25th gave 55. Another seed or batch size did the same.

**Cause.** A script's dataset holds one mark for each batch of all its epochs. So another length looked like new data, which begins at its first batch.

**Fix.** A script's data is its files. On the same files a successor keeps the place, and if an epoch has another number of batches, the founder scales the place by that ratio. Another seed within an epoch would repeat some rows and miss others, so it is refused.

The run file could have recorded the length of an epoch, but peers of 0.5.0 refuse unknown fields. So the founder builds both scripts once more to ask them. A follower does not, and is told of "another place in the data" when the batch size changes. If the two sizes do not meet at the place, the rows of up to one batch are missed or repeated. A script that makes or downloads its data has no files, so its epochs always count on.

**Test.** `tests/cli/test_successor_epochs.py`.
