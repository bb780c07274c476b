# Two breaks with notice put an honest volunteer on the bench (ST2)

**Found by** an independent test of 1,000 real peers. After a night, 92 honest members and 21 attackers were on the bench. Among 48 honest peers, one that had taken two breaks went on voting but computed nothing.

**Cause.** Giving up a place in a shuffled ring costs a miss, so that nobody can force calls for free. That is the same score that benches those who let a crew down, and it is charged even if no call follows. A member that states a slower time, or none after a restart, pays it too.

**Fix.** From revision 2 leaving costs nothing, since [calls are rationed instead](../guests-in-the-ring.md). A member that returns works in the next try. At either revision, a restarted peer keeps the time that the ledger has for it.

**Test.** `test_breaks_restarts_and_slower_times_cost_no_miss` and `test_a_restarted_peer_keeps_its_stated_time` in tests/protocol/test_turnover.py.
