# Shards that are put back beside a running peer are not noticed

**Found by** an independent test of data (D18).

**How it showed.** The organizer waited for data that was in its own folder, until it was restarted.

**Cause.** The shelf lists its folder once.

**Open.** No fix has been tried.

**Test.** `test_shards_that_are_put_back_beside_a_running_peer_are_served` in `tests/node/test_shelf.py` is expected to fail.
