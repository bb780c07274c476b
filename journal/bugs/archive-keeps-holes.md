# An archive that took a break kept holes, beside peers that held what it lacked

**Found by** an independent test under recorded load.

**How it showed.** An archive woke while the only other one was down, and took a snapshot. It never fetched the 1,135 steps between. Another slept through two amendments, and never fetched the data of the first.

**Cause.** The search for missing aggregates looked only at stored blocks, and nothing fetched blocks from before the unbroken ledger. The loader planned only the present data.

**Fix.** `sync/old_blocks` fetches pages backwards, checks their digests and certificates, and joins them to the blocks that were kept. The searches for aggregates and exhibits then run again. The loader queues the shards of all earlier data behind the present ones.

**Cost.** An archive goes on asking its links, one every ten seconds, for a page that none has. Checkpoints within the hole are not fetched, so an export from there replays from an earlier one.

**Test.** `test_an_archive_fetches_what_a_snapshot_has_passed_once_another_returns` and `test_an_archive_fetches_data_that_came_and_went_while_it_was_away` in `tests/faults/test_archives.py`.
