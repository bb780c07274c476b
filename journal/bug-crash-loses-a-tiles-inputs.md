# A crash can lose the only copy of a tile's inputs

**Found by** the project's own records (K7), in [slow-uplinks.md](slow-uplinks.md).

**How it showed.** Such a tile can never be checked again.

**Cause.** Only an archive saves the inputs before it sends the tile.

**Fix.** Every owner writes the bundle while its attester checks it, and passes on the attestation only once the write is durable. It keeps the bundle for as long as a challenge can come or is open. After that only archives have it, by design.
The first attempt wrote before it sent anything, which put the disk's time into each step.

**Cost.** One synced write for each tile, and about 3 bytes of disk for each float, which the least disk now counts.

**Left.** A hostile attester can publish its attestation itself. If the owner then crashes before its write ends, that tile's inputs are lost. A crash during that write can also [get the owner suspended](bug-crashed-owner-suspended.md).

**Test.** `test_the_inputs_of_every_tile_are_on_its_owners_disk_before_it_counts_and_do_not_pile_up` in `tests/faults/test_fair_trials.py`.
