# A crash can lose the only copy of a tile's inputs

**Found by** the project's own records (K7), in [slow-uplinks.md](../slow-uplinks.md).

**How it showed.** Such a tile can never be checked again.

**Cause.** Only an archive saves the inputs before it sends the tile.

**Fix.** Every owner saves the bundle before its tile leaves. It keeps the bundle for as long as a challenge can come or is open. After that only archives have it, by design.
For a while it wrote during the attester's check, and held back only the attestation, to keep the disk's time out of each step. But a hostile attester could publish its attestation itself, and a crash during the write then lost the inputs.
Such a crash also [got the owner suspended](crashed-owner-suspended.md).

**Cost.** One synced write for each tile, which the step waits for, and about 3 bytes of disk for each float, which the least disk now counts.

**Test.** `test_the_inputs_of_every_tile_are_on_its_owners_disk_before_it_counts_and_do_not_pile_up` in `tests/faults/test_fair_trials.py`.

**Since then,** `test_the_inputs_of_every_tile_are_on_its_owners_disk_before_it_counts_and_do_not_pile_up` has gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
