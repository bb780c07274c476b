# A running peer never mended a damaged block

**Found by** an independent test of the core.

**How it showed.** One bit of block 20 rotted on the only dialable member. A newcomer got no block in 150 s, nothing was logged, and `status` failed.

**Cause.** A page with a damaged block was withheld whole, and only a start fetched blocks again.

**Fix.** A page now ends before the damage. A read or the patrol that finds it starts `sync/mender`, which replays the ledger to that block and asks neighbours for it. A copy must have sound certificates, and be the one that the next block names. Whoever sends another is not heard again for that block, or a liar could always answer first. The request is a message of its own, since a status with an old height would mislead a peer that is recovering. `status` reads past the damage.

**Cost.** The replay, in the background. Until the block is back, `status` leaves its step out of the members' credit.

**Two kinds of damage still waited for a start (Z41).** A run of blocks that fills several messages never reached a sound block that could confirm it. The peer now asks the same neighbour for the next page, and writes nothing until that confirmation.
And no row can be written to a damaged page of SQLite's. The store then copies its sound rows and its votes, and SQLite's backup call puts the copy in place in one transaction. Restarting the peer instead would have cost it its votes.

**That copy could halt a run,** as an independent test of the fix showed on real peers. The backup call reads each page that it replaces. A sector that cannot be read so became a disk error, which is retried for ever, and the peer stopped voting at its next checkpoint. A copy that fails now counts as the damage that called for it, and the peer goes on without the block.

**Limits of the fix.** If the page holds the votes or the last block, the peer stops, and its next start rescues the database. That start also cures a sector that cannot be read at all. A liar that begins a copy and falls silent delays the mending by 30 s each time that it is drawn.

**Test.** `test_a_running_relay_mends_the_blocks_that_a_newcomer_asks_for` and `test_a_block_with_a_false_certificate_mends_nothing` in tests/faults/test_damaged_ledgers.py, `test_a_run_of_damaged_blocks_that_fills_several_messages_is_mended` there, tests/node/test_damaged_pages.py, `test_a_block_on_a_bad_sector_is_damage_and_no_write_to_try_for_ever`, and the last test of tests/cli/test_mending.py.
