# The leaders of a long step could choose among many draws

**Found by** an independent reading of [beats](../beats.md). No run has shown a captured line.

**Cause.** The block with a step gives the next draw, and its leader knows that beacon first. It may pass with a beat at no cost, and hostile checkers can hold a step back until an ally leads with a beacon that they like.
An hour has 180 beats, of which 27 have hostile leaders. The odds of lines allowed for one draw.

**Fix.** The ledger counts the beats before each draw, and divides the next step's odds by one more than their hostile share. In a run of 1,000 hourly rounds the lead goes from 9 to 10 among 100 members, and from 11 to 13 among 1,000.
Nine of the 100 then train in place of ten. Quick steps pay nothing.

Fixing the draw at a step's first beat would leave no choice. But the hostile would know the ring a step early, and could make an ally with a captured line a trainer by leaving.

**What the count misses.** It is rounded, and an early end is charged only for the beats before it. By arithmetic each leaves a factor under two, while stand-ins at most double a step.

**Test.** `test_the_odds_of_a_step_allow_for_each_draw_that_a_hostile_leader_could_have_chosen` in `tests/faults/test_attacks_on_beats.py`.
