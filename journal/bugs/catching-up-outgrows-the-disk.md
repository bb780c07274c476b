# Catching up from an archive can fill a small disk limit (F11)

**Found by** an independent test of recovery and storage.

**How it showed.** A member of two, with about the least disk that `join` accepts, slept for 4,500 steps beside an archive. It then stored blocks until its ledger outgrew the limit, and stayed on a break.

**Cause.** Under seven members a sleeper prefers blocks to a snapshot, however many there are, since few signers prove one. It prunes them only up to its own checkpoints.

**Open.** No fix has been tried. To take a snapshot would weaken that protection. It would be better to prune the checked blocks up to the latest base, before the model has got there.

**Test.** `test_a_sleeper_stores_few_of_the_blocks_that_an_archive_has` in `tests/faults/test_snapshots.py` is a strict expected failure.
