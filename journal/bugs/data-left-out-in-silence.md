# A run left out data and exited with 0

**Found by** an independent test with the documented commands.

**How it showed.** With `epochs = 1` and four peers expected, a lone organizer read 57 of 225 batches. A data set raised `KeyError` on a rare class, and `local` skipped 40 gradients without printing a reason. Both runs exited with 0.

**Cause.** `init` turned the epochs into steps and forgot them. A failed batch was only a line in its own peer's log.

**Fix.** The run file keeps the epochs, and each peer keeps its failed batches. `status`, `export`, `join` and `local` [report what was left out](../left-out.md), and the last two exit with 2 unless `max_left_out` allows so many.

**Cost.** A run by `epochs` now fails when a peer is absent or slow, unless its file allows for that. Its members need this release.

**Answered by format 7.** The ledger records each batch on which the task fails, so every peer exits with 2, also in a run by `steps`. A run by `epochs` goes on until it has used its batches.

**Tests.** `tests/cli/test_left_out.py` and `tests/counting`.
