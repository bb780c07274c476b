# Watchers passed their ration by asking for the last block

**Found by** an independent test of admission (S17).

**How it showed.** Forty watchers drew 16 MB from one member within a step, by asking for the same block again and again.

**Cause.** Only blobs and older pages were charged.

**Fix.** `Context.send` charges whatever else goes to a watcher, and drops it once the ration is spent. Only the short messages that any stranger may get are free.

**Cost.** Among very many watchers, some learn of a block a step later.

**Test.** `test_watchers_that_keep_asking_for_the_last_block_get_only_their_ration` in tests/protocol/test_guests.py.
