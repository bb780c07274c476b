# A watcher's folder could not follow a successor

**Found by** an independent test of successors.

**How it showed.** With its own line the watcher waited for ever. The members' line and a new watchers' line were both refused.

**Cause.** Following was written for members, who need no pass: it dropped the stored one, and refused any line that had one. A folder that held its line's run never asked for a successor.

**Fix.** A watcher keeps its pass, and may follow with a new one. At each start it asks the organizer, if that is among its contacts, whether the run has a successor.

**Cost.** That question delays a watcher's start by up to 10 s if the organizer's machine does not answer.

**Test.** `test_a_watcher_follows_with_any_line_of_the_same_organizer` in tests/cli/test_successor_claims.py.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_watcher_stays_in_its_run_until_it_is_given_a_line_for_the_new_one`.
