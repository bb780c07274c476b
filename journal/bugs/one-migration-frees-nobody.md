# After a crash in a vote, members waited on although one had migrated as advised

**Found by** an independent test of the fixes.

**How it showed.** Four peers of format 5 were killed together, nine times. Three times all had one step, and all waited. One ran `migrate`, as the manual said. The others neither followed it nor named it.

**Cause.** [A folder that was killed during a vote](join-migrates-past-a-step.md) rightly follows no successor of its own step before that has begun. The advice spoke of one member.

**Fix.** `join` and the manual tell every member with the latest step to migrate. The swarm then trained on, both times that this was tried.

**Cost.** Each of those owners must act, until the successor has a quorum.

**Test.** `test_a_voter_that_follows_nobody_at_its_own_step_tells_its_owner_to_migrate_too` in `tests/migration/test_automatic.py` checks only the advice.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
