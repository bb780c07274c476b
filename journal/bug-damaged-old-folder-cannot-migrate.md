# A folder of format 4 with one damaged old block cannot be migrated

**Found by** an independent test of the fixes for forks and lost data.

**How it showed.** One bit flipped in block 10 of 1,175. The old release trained on and exported, and `migrate` refused the folder. Nothing in it was changed.

**Cause.** The reader works out the state from the first block on.

**Open.** No fix has been tried. The way round is `init --from` with the old release, and then `migrate`. That release's `--repair` would erase the later blocks.

**Test.** `test_a_folder_with_one_damaged_old_block_can_follow_another_member` in `tests/migration/test_format4.py` is expected to fail.
