# Catching up from an archive can fill a small disk limit (F11)

**Found by** an independent test of recovery and storage.

**How it showed.** A member of two, with about the least disk that `join` accepts, slept for 4,500 steps beside an archive. It then stored blocks until its ledger outgrew the limit, and stayed on a break.

**Cause.** Under seven members a sleeper prefers blocks to a snapshot, however many there are, since few signers prove one. It prunes them only up to its own checkpoints.

**Fix.** A sleeper whose missing blocks may not fit goes in stretches. Once its ledger leads its model by a third of its spare room, and at least by 32 steps and two checkpoints, it asks for no more blocks until it has loaded the latest checkpoint that its ledger names. The usual pruning then drops the older blocks.
The blocks wait only while the model gains, since even an archive may lack old checkpoints. The last 1,024 blocks never wait, since ordinary peers prune meanwhile.

A snapshot would have weakened the protection. To prune the blocks ahead of the model would have left a folder without any model, if its source went meanwhile.

**Cost.** One more checkpoint is downloaded for each stretch. A peer with enough room pays nothing.

**Tests.** `test_a_sleeper_stores_few_of_the_blocks_that_an_archive_has` and the test after it in `tests/faults/test_snapshots.py`. On real peers, the sleeper of the first case trained again at its first start.
