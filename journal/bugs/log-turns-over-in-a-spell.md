# A failed read while the log turned over erased the curve of losses

**Found by** a review of the places that delete files, and shown by an independent test.

**How it showed.** If the log's summary or its older file could not be read at that moment, the new summary lacked all their losses. A real peer's curve then began at step 2,046.

**Cause.** What could not be read counted as zeros, and the file was then replaced.

**Fix.** The log tries again eight times while it grows to twice its limit. Only then does it give up what is unreadable, since a true bad sector must not let it fill the disk. Each turn reads the older file once more.

**Tests.** The last two in `tests/node/test_passing_errors.py`.
