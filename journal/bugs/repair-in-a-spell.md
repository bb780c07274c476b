# A repair during passing read errors gave up sound blocks and steps

**Found by** an independent test of the fixes for read errors.

**How it showed.** Reads of a tenth of an only member's ledger failed for a while. `verify` called the ledger damaged, and the owner ran `join --repair`. After the spell, the peer waited for ever for block 290, or advised `--moved` at step 271 of 301, although the ledger that had been moved aside was whole. The same spell on a pack of an earlier run hid that run's last steps from `export`, and `verify` found no fault.

**Cause.** The ledger was salvaged only once. A pack was taken back only by a start, which never opens an earlier run's packs. And SQLite reports a failed read as damage, which `verify` passed on.

**Fix.** A salvage that could not read every byte leaves a mark. Each start then tries the old file again, and takes its blocks back unless the two ledgers have parted. With a true bad sector, that costs each start a read of the old file as far as that sector. The votes stay lost, so an only member still needs `--moved`. A reader uses a sound pack that was set aside. `verify` says that it cannot read a ledger, and exits with 2.

**Tests.** `tests/node/test_passing_errors.py`.
