# One attacker could lead every block

**Found by** seed 34 of the usual fault schedules. Format 7 had not been released.

**How it showed.** Ten of twelve members had to compute their models again, fell behind, and said that they were away. An attacker then led over 4,000 blocks in a row, and left out their word that they were back. No step was made, and no answer was wrong.

**Cause.** Absent voters came after all others in the order of leaders. They got a turn only if everybody before them had wasted theirs, and an attacker that proposes empty blocks wastes none.
Demoting up to f further voters would have made that easier.

**Fixed.** If at most 2f voters are here, all take turns alike. Otherwise over f are here and not demoted, so one of those is honest.

If all of those honest ones die without notice, their failed turns demote them in place of others. We did not test that case, and it brings back no voter that is away.

**Test.** `test_an_attacker_does_not_get_every_turn_while_the_honest_are_away` in `tests/protocol/test_leaders.py`.
