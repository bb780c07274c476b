# Under seven members, one liar could lead a migration to another model

**Found by** an independent test, on folders of format 5 with stand-ins for the members' answers.

**How it showed.** One of six members named a successor that starts at step 37, where the run had stopped at 36, with an invented checkpoint. A seated member's `join` followed it unasked, and said only that it could not check the step. With seven members it did not.
If the liar names another model at step 36 itself, `join` refuses it but stops, where it could have founded its own successor.

**Cause.** `join` followed more members than can be hostile, and 15% of six is none. A later start wins, and a step that a folder never saw [cannot be checked](followers-trust-a-migration.md).
One of six is beyond the threat model, but could not certify a step of the run itself. The roll is the one in the folder, which may have grown since.

**Fix.** Under seven members it takes a quorum of the folder's last voters, who could have certified a step anyway. That alone would strand swarms in which one member has the last step, or only one can be dialled.
So `join` saves any other offer as `offer-KEY.bin`, prints the `migrate --follow` command for it, and goes on as if it had heard nothing. A prompt would let a liar stop `join`, and unattended it would answer yes.

The old ledger's certificates were not used. Nobody serves an earlier run's blocks, and a migration may change the optimizer's state, so a certified hash need not be the successor's.

An organizer that answered the request for a run file by naming yet another successor also ended `join`, with an exception. That answer is now ignored.

A member that was the only voter of a folder's last block is such a quorum, as it is [for any ledger](past-voters-sign-another-ledger.md).

**Tests.** Those of six members in `tests/migration/test_automatic.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
