# A peer that waited for a damaged shard did not name it

**Found by** a reading of the code, and then shown on a real lone organizer with damaged shards.

**How it showed.** It printed "Peers [] may hold it, and 0 are in reach", and `status` said `starting` for as long as we waited.

**Cause.** `awaiting_data` named only the likely holders, and `status` did not read it.

**Fix.** It names the file, and `status` adds that to the peer's state while the wait lasts. The peer still waits, since it goes on once the file is put back.

That put the file's name on the public dashboard, as an independent test of the fix found. It is cut off there (`test_a_spectator_sees_no_path_in_a_stall`).

**Cost.** The sentence no longer lists the holders. The log does.

**Tests.** `test_a_lone_organizer_names_the_shard_that_it_lacks` in `tests/protocol/test_streaming.py`, and `test_the_condition_names_the_data_that_the_peer_still_waits_for` in `tests/monitoring/test_overview.py`.
