# `status` showed the loss of a run that had been abandoned

**Found by** an independent test of the operator's tools. A diverged run's successor was called failed before it started, and then showed the old run's last loss.

**Cause.** The overview ignored the event `continued`. So did the peer, which logged the successor's steps as `replayed`, so that its log did not vouch for them.

**Fix.** Both begin anew there. The curves keep the steps up to the successor's start, and `init --undo` brings the rest back. It costs nothing.

**Test.** `test_a_successor_shows_its_own_loss_and_an_undo_the_earlier_one` in tests/cli/test_successor_starts.py.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_successor_shows_its_own_loss_and_a_switch_the_earlier_one`.
