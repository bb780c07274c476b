# The next round's leader could call off this round's checks

**Found by** [attacking the lines](../attacks-on-lines.md), before any release.

**Cause.** Checkers obeyed a call of the next round, in case it had overtaken its certificate. They then dropped their duties, and ignored the present leader's calls as older.
So a hostile second leader could depose each honest first one, unseen. Steps took 1.9 times as long among 20 and among 40.

**Fix.** Such a call waits for its round, as a plan does.

**Test.** `test_the_next_leader_cannot_call_off_the_checks_of_this_round` in `tests/faults/test_hostile_lines.py`.
