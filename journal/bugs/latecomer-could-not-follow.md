# A volunteer who came too late for a run could not follow its successor

**Found by** an independent test of models.

**How it showed.** It had the model, but no block had admitted it. Its invitation resumed the ended run, and both the printed line and a renewed invitation were refused. Only a new folder helped.

**Cause.** Every folder that followed a successor was taken for a member's, which needs no pass.

**Fix.** A folder whose ledger does not list its key keeps its pass, and takes a renewed one. If its run has ended, it asks the organizer for a successor, as a watcher does.

**Cost.** Such a folder's start waits up to 10 s for a silent organizer.

**Test.** `test_one_who_came_too_late_for_a_run_follows_its_successor_from_the_same_folder` in tests/cli/test_inherited_invitations.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
