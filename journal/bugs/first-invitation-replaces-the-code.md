# A lost folder trusts its first invitation again before it has a block

**Found by** an independent test of the fixes for lost disks.

**How it showed.** A folder with an emptied ledger and no bookmark was refused its first invitation, and started with the line for its code while no member was up. It was stopped, and the first command was run again, as a service would. That started, and the folder forgot the block that the code's line had named.
This is the state in which [a past only voter can mislead it](lost-disk-follows-a-past-only-voter.md). No liar was run against it.

**Cause.** The peer has made a sound, empty ledger, so the folder no longer counts as lost. Any line of the run then replaces the saved block and roll.

**Fix.** The folder keeps the block and the roll of the line for its code until its ledger has reached that block. Until then it takes only the contacts and the pass from any other line, and says so. A service that repeats the first command therefore still starts.
A line may name a block that nobody has. So the folder draws a new code whenever it accepts one, and a line for the new code replaces the block.

**Rejected.** Keeping the line with the later date fails against a founder who postdates its invitations. Keeping the higher block would trap a peer whose line names a block that nobody has.

**A related fault.** An invitation with a date in the future displaced the bookmark of a folder that had lost only its ledger. If either date is in the future, the higher block now decides.

**Tests.** `test_the_first_invitation_does_not_replace_that_line_before_a_block_has_come` and the two after it in `tests/cli/test_early_invitations.py`, and `test_a_postdated_invitation_counts_only_by_its_height` in `tests/node/test_bookmark.py`.
