# A member whose line came from an old copy got misleading advice

**Found by** a rerun of the cases of lost disks with a line from `invite --renew --code`.

**How it showed.** A member had lost its disk, and the only one in reach was an organizer that had gone back to a backup from before the member joined. With that organizer's line, `join` ended with "ask the organizer for a new one, or resume your peer with its --home". The member had done the latter, and needed no new invitation.

**Cause.** Such a line holds no pass, and names a block that does not list the member. Every refusal that mentioned an invitation got the same advice.

**Fix.** A peer that is refused for having no pass is told that its line or those in reach may be behind, and to get a line from `invite --renew` once they have caught up.

**Failed attempt.** At first it was told to run the same command again. That was refused even after the organizer had caught up.

**Cost.** None. The peer still exits, and its owner needs a second line.

**Test.** `test_a_member_without_a_pass_is_sent_for_a_later_line` in `tests/protocol/test_lifecycle.py`.
