# One epoch leaves out part of the data, and repeats as much

**Found by** an independent test of data (D3).

**How it showed.** With 4 peers and 256 batches, a fifth were never trained on.

**Cause.** A shuffle buffer is kept full from the next epoch, and those batches compete with the rest of the first.

**Open.** No fix has been tried.

**Test.** `test_one_epoch_trains_on_nearly_every_batch` in `tests/protocol/test_streaming.py` is expected to fail.
