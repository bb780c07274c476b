# Two breaks with notice put an honest volunteer on the bench (ST2)

**Found by** an independent test of 1,000 real peers. After a night, 92 honest members and 21 attackers were on the bench. Among 48 honest peers, one that had taken two breaks went on voting but computed nothing.

**Cause.** Giving up a place in a shuffled ring costs a miss, so that nobody can force calls for free. That is the same score that benches those who let a crew down, and it is charged even if no call follows. A member that states a slower time, or none after a restart, pays it too.

**Open.** The price of leaving should be kept apart from the bench, which is a new rule. The strict expected failure is `test_two_breaks_with_notice_do_not_bench_a_member` in tests/protocol/test_rule_gaps.py.
