# A batch of another's that touches hidden state stops whoever checks it

**Found by** a review of which errors end a peer.

**How it showed.** In the simulator, a task that raises `HiddenState` only on a liar's batches stops the honest juror that tries its case.

**Cause.** `result_of` in `protocol/containment.py` takes every `UserError` but `Inexact` for the peer's own trouble, even on a batch that the accused chose.

**Open.** No fix has been tried. Passing over the error is not enough, since the batch may have changed the task, which would have to be built anew.

**Test.** `test_hidden_state_on_a_batch_of_the_accused_stops_no_juror` in `tests/faults/test_honest_losers.py` is expected to fail.
