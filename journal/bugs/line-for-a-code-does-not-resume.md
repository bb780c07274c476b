# The command with which a lost folder came back did not resume it

**Found by** a rerun of the cases of lost disks with a line from `invite --renew --code`.

**How it showed.** The same `join` with that line, run again, ended with "this run admits peers by invitation only".

**Cause.** Such a line holds no pass, and the folder has none saved. `join` waived the pass only while the folder counted as lost.

**Fix.** A folder that already holds the line's run needs no pass in it. The ledger decides who is a member.

**Cost.** None.

**Test.** `test_the_command_with_which_a_lost_folder_came_back_resumes_it` in `tests/cli/test_early_invitations.py`.
