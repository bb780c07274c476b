# A flipped bit in the database's header stops the peer, although its blocks could be saved

**Found by** the work on [the rescue](bug-first-page-hides-every-block.md).

**How it showed.** The store does not open. It says "attempt to write a readonly database", or that the file has another format and swarmgrad needs an upgrade. No block is lost.

**Cause.** `open_or_rescue` rescues only after `Invalid`. SQLite treats a file whose write version is over 2 as read-only, which `Records` takes for trouble with the disk.
And `Records._format` takes any unknown `user_version` for a later release's.

**Open.** We flipped each bit of bytes 16 to 23, 44 to 47 and 56 to 63 in turn. The store failed for 7 of the 8 bits of the write version (byte 18),
and for 31 of the 32 of the format number (bytes 60 to 63). In each of those, the rescue's own salvage read all 40 blocks from a copy. The other flips did no harm.

No fix has been tried. For the write version, the likely one is to raise `Invalid` if that byte is over 2. A later release's database must still be refused untouched,
so the format number needs a second witness, such as a copy in a record with a checksum: if the two differ, it is damage. No rule of the ledger changes.

**Test.** `tests/node/test_database_header.py`, expected to fail for those two fields.
