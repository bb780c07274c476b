# A successor that nobody followed kept a watcher from its own run

**Found by** an independent test of the fixes, before any release had the bug.

**How it showed.** The organizer founded a successor at step 69, and the three other members trained on. A watcher that restarted at step 130 refused the successor, and exited with 2.

**Cause.** Since watchers follow successors by themselves, the organizer's word replaced the watcher's own line.

**Fix.** A watcher that cannot follow, or whose owner declines, says why and goes on with its own run.

**Cost.** If nobody serves that run any more, the watcher keeps trying instead of exiting.

**Test.** `test_a_watcher_goes_on_with_its_run_if_it_cannot_follow_the_organizers_successor` in `tests/cli/test_successor_claims.py`.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_watcher_stays_in_its_run_until_it_is_given_a_line_for_the_new_one`.
