# An honest checker that is late twice is out for 128 steps

**Found by** [random schedules](../amendments.md), in which a member that had recovered from its faults did not train again.

**Cause.** Only the leader can tell who gave no result, and it cannot tell a late checker from a silent attacker. So `rules/training/silence.py` treats both alike.
A first miss costs 8 steps. Another before the member has done one duty costs 128, and a third 1,024. [Those times](../one-turn.md) keep attackers from doubling step after step.

**Limit.** Nothing ends that time early. The member still votes, and is neither marked nor suspended. But it stands at the end of every line, so it earns hardly any credit for checks.
Where few train, it can be drawn to train only at every fourth step. Before fd45d50d it did not train at all.

**Fixed in part.** A real peer that was paused for 12 s never checked again in its run. A pause that outlasted the first 8 steps counted as a second miss, and so on. Now a member stays out until it has voted again, and has missed only once.

**Tests.** `test_one_long_pause_is_one_miss` and `test_a_member_that_is_out_for_long_still_trains` in `tests/protocol/test_one_turn.py`.
