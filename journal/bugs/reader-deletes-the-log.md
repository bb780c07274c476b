# A command that read a folder deleted the log of a peer that was starting

**How it showed.** Two tests of real peers failed by chance in one run. In both, `invite` ran as the organizer's `join` began, and the organizer's folder later had no `ledger.sqlite-wal`. One had trained 12 steps and exited with 0, and its ledger was empty.

**Cause.** A starting peer makes its log a moment before the log's index. A reader that finds no index opens the database without locks, so as to leave a copied folder untouched.
As it closes, SQLite takes it for the last connection, finds nothing to copy from the log, and deletes it. The peer then writes its blocks and votes to a file without a name. Release 0.2.0 has the same reader.

**Fix.** SQLite never opens a peer's own log without locks. A reader that finds a log and no index reads a private copy of both files, and copies again once either has changed.

**The first fix** only left a log alone that was shorter than its header. That missed a longer log without one whole commit. SQLite's switch against the deletion needs Python 3.12.

**Cost.** Reading a folder that was copied without its index takes temporary room for its database.

**Tests.** `test_a_reader_does_not_delete_the_log_of_a_peer_that_is_starting` and the test after it in `tests/node/test_records.py`.
