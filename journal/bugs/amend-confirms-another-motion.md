# `amend` reported success although the ledger had done something else

**Found by** independent tests of the operator's tools (J3, J7) and of a recorded load (E1, E4), on 00a47b9d.

**How it showed.** After Ctrl-C on a mistyped rate, the command for the right rate exited with 0, and the run trained at the wrong one. On a restored folder, `--pause` succeeded and nothing paused. `--withdraw` succeeded after the amendment had taken effect. A file that put a pending rate back left that rate in place, if it took effect during the prompt.

**Cause.** The command compared only the ledger's count of motions. Another motion can have the same number, and an enactment does not change the count. A motion holds only differences, so it means something else on other settings.

**Fix.** A motion has a *basis*: the run, its last enacted amendment and its pause. The peer signs a motion only while the basis holds. A signature is for one height, so the motion itself need not name it, and this holds at revision 1 too. The command succeeds only if it finds its own motion in a block and nothing else has happened.
From revision 2, a pending motion lapses when the members end a pause, since it would pause the run again. `--at-step` with the step of a pause always lapsed in its own block, and now means "at once".

**Cost.** The organizer must give an overtaken command again.

**Test.** `tests/cli/test_amend_races.py`, and `test_what_was_proposed_in_a_pause_lapses_when_the_members_end_that`.
