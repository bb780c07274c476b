# A run waits once 65,536 batches are missing

**Cause.** The ledger lists each batch whose data no crew could get, so that it counts later. That list is part of every peer's state, and so has a limit.

**Open.** Once it holds 65,536 batches, no new batch is dealt, although other data may be there. The run waits until the missing data is back, or an amendment replaces it. Nothing is lost. [A bitmap](../crews-data.md) would allow more, and was not built. This follows from reading `protocol/rules/queue.py`. No test fills the list, so there is no expected failure.
