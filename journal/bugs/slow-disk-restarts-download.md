# A disk that took over five seconds for a write never finished a checkpoint

**Found by** `test_a_download_that_outlasts_many_checkpoints_wastes_no_piece_and_no_disk`, once checks had made its steps a tenth longer.

**Cause.** A download counted as stuck while it waited for its own disk. It then moved to a newer checkpoint, whose manifest took as long to save.

**Fix.** Only a wait for a source counts.
