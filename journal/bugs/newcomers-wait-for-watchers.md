# Newcomers waited for watchers

**Found by** an independent test of admission (S15).

**How it showed.** Twelve watchers on an uplink of 10 Mbit/s stretched a newcomer's admission from 11 s to over two minutes.

**Cause.** All links took equal turns in the background lane.

**Fix.** A watcher's download gets a turn only when no other link that can be written to wants one.

**Cost.** Watchers get no downloads from a member while others fill its uplink.

**Test.** `test_a_watchers_download_waits_for_a_newcomers` in tests/node/test_visitors.py.
