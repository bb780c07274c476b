# A lost folder trusts its first invitation again before it has a block

**Found by** an independent test of the fixes for lost disks.

**How it showed.** A folder with an emptied ledger and no bookmark was refused its first invitation, and started with the line for its code while no member was up. It was stopped, and the first command was run again, as a service would. That started, and the folder forgot the block that the code's line had named.
This is the state in which [a past only voter can mislead it](lost-disk-follows-a-past-only-voter.md). No liar was run against it.

**Cause.** The peer has made a sound, empty ledger, so the folder no longer counts as lost. Any line of the run then replaces the saved block and roll.

**Open.** No fix was built. Keeping the line with the later date fails against a founder who postdates its invitations. Keeping the higher block would trap a peer whose line names a block that nobody has.
The folder should need its code until it holds the line's block, and yet draw a new one after a second loss.
`test_the_first_invitation_does_not_replace_that_line_before_a_block_has_come` in `tests/cli/test_early_invitations.py` is expected to fail.
