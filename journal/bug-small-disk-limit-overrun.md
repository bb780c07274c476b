# The ledger and the log may pass a small `--disk-gb` by 200 MB

**Found by** an independent test of the volunteer's client (N13).

**How it showed.** A folder held 24 MB under a limit of 10 MB, and its peer trained on without a word.

**Cause.** The ledger always gets `LEAST_LEDGER_ROOM`, which neither the least limit that `join` accepts nor the costs that it shows count.

**Open.** No fix has been tried.

**Test.** It has no test yet.
