# A run waits once 65,536 batches are missing

**Cause.** The ledger lists each batch whose data no crew could get, so that it counts later. That list is part of every peer's state, and so has a limit.

**Open.** Once it holds 65,536 batches, no new batch is dealt, although other data may be there. The run waits until the missing data is back, or an amendment replaces it. Nothing is lost. [A bitmap](../crews-data.md) would allow more, and was not built.

**Test.** `test_many_lost_batches_hold_up_no_other` in `tests/protocol/test_batches.py` shortens the list, and loses 10 of 200 batches. With room for 16, the other 190 count. With room for 8, only 71 do, and that case is a strict expected failure.
