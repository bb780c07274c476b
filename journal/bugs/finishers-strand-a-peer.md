# Finished peers exit while a neighbour is downloading from them

**Found by** an independent test of recovery (V8).

**How it showed.** With a slow uplink, three peers exited with 0. The fourth had the whole ledger, but its model stayed at step 1 of 4.

**Cause.** `Attendance._linger` waits for the neighbours' ledgers and not for their models. It ends 3 s after the last request, even if the answer is still queued.

**Fix.** A status names the step of its sender's model. A finished peer stays while a linked member lacks the last one, until it has been asked for nothing and had nothing to send for two minutes.

**Cost.** A member that only pretends can keep a finished peer for an hour. Ctrl-C ends that.

**Test.** `test_finished_peers_stay_until_a_slow_download_ends` in `tests/cli/test_stragglers.py`.

**A second way**, found by the second reader of changed tests when that test failed on a busy machine. The finisher looked at its neighbours once, as it began to linger. The member linked 0.9 s later and got the ledger. It then asked for nothing for 3 s, and the finisher left. The finisher now looks again before it exits. `tests/faults/test_lingering.py` forces that order, and fails without the fix.
