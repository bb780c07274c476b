# A repair or a restart deleted the last copies of shards (DK3, BA2, PO1)

**Found by** independent tests of storage, of batches and of older cases.

**How it showed.** `join --repair` deleted a shard with one flipped bit, or a sound one while reads failed. A throttled start after an amendment left 6 of 125 shards. A start that was short of memory deleted 36 of 80.

**Cause.** The repair kept a damaged shard only on a source. Each start trimmed the shelf to its limit and asked nobody. That limit was the first data's until another thread raised it, and shrank when the model moved to files or an amendment lengthened a short run. A ledger that stopped at a damaged block made later data look like another run's, and an independent check of the record saw 20 of 21 shards go that way. By reading, a damaged shard was also deleted before its replacement was written.

**Fix.** A repair only marks a shard, and each start asks for the marked ones. A start deletes a possible last copy only if its owner has lowered the limit. Nothing gives way until a damaged ledger is mended. The shelf is built from the amended run, and the history gives way to the data that is held. If new mapped files do not fit even so, `join` names the `--disk-gb` that is needed. A replacement takes one shard's room twice for a moment.

**Tests.** `tests/cli/test_kept_data.py`, and the tests of limits and of damaged shards in `tests/node/test_shelf.py`.
