# Read errors that passed made a peer delete sound packs (V14)

**Found by** an independent test of recovery. For two seconds, reads of an archive's older packs failed with EIO. From 5 to 32 aggregates that nobody else held were deleted, and `verify` passed.

**Cause.** A pack's `read` returned nothing for EIO, as it did for a wrong hash. The patrol read again at once, and deleted the file. A start likewise deleted any pack whose index was damaged, although all its blobs might be sound.

**Fix.** A failed read changes no file. A pack that is read and found wrong is renamed to `.damaged`, and is deleted only when a good copy is written or its step is pruned.

**Cost.** A damaged pack takes its room twice until then, within `--disk-gb`. A pack on a bad sector [is now mended too](damaged-packs-are-never-fetched.md).

**Tests.** `test_read_errors_that_pass_change_no_pack`, `test_a_damaged_pack_is_kept_until_its_step_is_pruned` and `test_unfinished_packs_are_swept_and_torn_ones_kept_until_there_is_a_good_copy` in tests/node/test_store.py.
