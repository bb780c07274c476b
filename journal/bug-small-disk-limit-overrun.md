# The ledger and the log may pass a small `--disk-gb` by 200 MB

**Found by** an independent test of the volunteer's client (N13).

**How it showed.** A folder held 24 MB under a limit of 10 MB, and its peer trained on without a word.

**Cause.** The ledger always gets `LEAST_LEDGER_ROOM`, which neither the least limit that `join` accepts nor the costs that it shows count.

**Open.** No fix has been tried.

**Test.** `test_the_ledger_gets_no_more_room_than_the_whole_disk_limit` in `tests/node/test_limits.py` is expected to fail.
