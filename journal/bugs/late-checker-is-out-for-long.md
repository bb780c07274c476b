# An honest checker that is late twice was out for 128 steps (Z21)

**Found by** [random schedules](../amendments.md), in which a member that had recovered from its faults did not train again.

**Cause.** Only the leader can tell who gave no result, and it cannot tell a late checker from a silent attacker. So `rules/training/silence.py` treats both alike.
A first miss costs 8 steps. Another before the member has done one duty costs 128, and a third 1,024. [Those times](../one-turn.md) keep attackers from doubling step after step.

**How it showed.** Nothing ended that time early. The member still voted, but it stood at the end of every line, so it earned hardly any credit for checks.
Where few train, it could be drawn to train only at every fourth step. Before fd45d50d it did not train at all.

**A first fix.** A real peer that was paused for 12 s never checked again in its run. A pause that outlasted the first 8 steps counted as a second miss, and so on. Now a member stays out until it has voted again, and has missed only once.

**Fix.** At revision 2, a member that is out checks one author in each step all the same. Nobody waits for that check. The committee of the arc holds the leader's credit for it to the signed report, and each credited one takes off a strike.
So a member that was late twice is back after three checks and 8 steps, and earns credit meanwhile. A hostile leader can only leave out the check of its own step.

**Cost.** One gradient in each step, for a member that would be idle. An attacker gains nothing: it could already miss once in 11 steps, by doing three duties in between. The 8 steps still rest on a leader's word, since nobody else can know that a report did not come.

**Tests.** `test_a_checker_that_was_late_twice_works_its_way_back`, `test_one_long_pause_is_one_miss` and `test_a_member_that_is_out_for_long_still_trains` in `tests/protocol/test_one_turn.py`.
