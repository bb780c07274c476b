# Volunteers keep an earlier run's held-out text in place of the new shards

**Found by** an independent test of data (D2).

**How it showed.** A successor with new data waited for it soon after the organizer had left.

**Cause.** Any plain shard outranks the dataset's, whether or not the run still names it.

**Open.** No fix has been tried.

**Test.** `test_an_earlier_runs_shards_give_way_to_the_present_runs` in `tests/node/test_shelf.py` is expected to fail.
