# One damaged block made an archive deny the sound steps before it

**Found by** an independent test of storage (F6).

**How it showed.** A bit flipped in an archive's block 100, which the other member had pruned, so the archive returned by a snapshot. `export --step` then refused steps 20, 50 and 90, and `verify` failed even after `--repair`.

**Cause.** `History.blocks` reads 256 blocks at once, and gave up the whole page for one damaged row. The search for a step took a damaged block for an older one, and so passed over everything before it. Nothing ever removed the row.

**Fix.** A page that fails is read block by block, and the search looks at the next sound block. A snapshot drops the damaged rows that it passes, and so does a full check.

**Cost.** None for a sound ledger. The steps that need the damaged block itself stay out of reach, and `verify` lists it as pruned.

**Test.** `test_an_archive_has_the_steps_around_a_damaged_block_that_a_snapshot_has_passed` in `tests/node/test_pruned_folders.py`.
