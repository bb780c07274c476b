# `amend` called the ledger lost when its peer took a snapshot

**Found by** an independent test of the fixes.

**How it showed.** An organizer that was 2,600 steps behind proposed a rate. The command exited with 1 and "the ledger is pruned, and the state that it began with is lost". Nothing was lost.

**Cause.** A reader lists the packs once, and a snapshot's state is a new pack.

**Fix.** A reader that fails on a pruned ledger reads it once more with a new list.

**Cost.** Real damage in a pruned ledger is read twice before it is reported.

**Test.** `test_a_reader_follows_a_ledger_whose_start_has_moved_since_it_was_opened` in `tests/node/test_pruned_folders.py`.
