# A drill left an invitation that nobody held

**Found by** [the recorded load](../independent-check.md#faults-at-delicate-moments), whose attackers join as drills do.

**How it showed.** After four drills and one `invite`, a run of 17 members counted four unused invitations. So its floor was 13 seats in place of 10, and it paused in a night that 7 members should have carried.

**Cause.** A drill's invitation had no number, so the ledger never counted it as issued. The next `invite` counted all that had been used, and the ledger took the difference for new ones.

**Fix.** A drill takes its invitation from the organizer's register, as `invite` does.

**Test.** `test_only_the_organizer_can_drill_a_run_and_the_attacker_is_banned` in `tests/cli/test_join.py`.
