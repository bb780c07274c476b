# Attackers shed their debts by leaving and returning

**Found by** trying a suspicion from [sign-up](../sign-up.md#steering). Earlier releases have the same rule.

**How it showed.** Three of 20 peers held back the slices that they disliked, and left together for four steps in every twelve. That shifted each step by up to 0.069 deviations, where the target is 0.04.

**Cause.** The guess was that debts age while their member is away. In fact 17 voters have two columns and 20 have three, and another number of columns voids every slice that anybody owes.

**Fix.** A grid that departures have narrowed does not widen for 256 steps, unless more voters come than can be hostile.
Cutting the debts anew was not built: a new column overlaps several old ones, so it would count some of the chosen slices twice.

These are runs of 400 steps, with a figure for each seed. The last two rows are the tactic `commute` of `benchmarks/steering.py`.

| Who comes and goes | Shift |
|---|---|
| nobody | 0.010 ± 0.009 |
| one attacker, which leaves the columns as they are | 0.003 ± 0.009 |
| all three, away for 40 steps in 52, with 15 changes of columns | 0.025 ± 0.005 |
| all three, away for 4 steps in 12, with 65 changes in the first seed | 0.069 ± 0.005 and 0.059 ± 0.006 |
| the same, with the fix | 0.015 ± 0.006 and 0.001 ± 0.009 |

**Cost.** Up to 15% of the roll may come back to a grid that was cut for the others.

Attackers can still change the columns down and up once in 256 steps. Where they are most of the possible owners they may also do so by hiding their addresses, which was not tried.

**Test.** `commute` in `tests/lab/test_steering.py`, and `test_a_grid_that_the_hostile_can_narrow_by_leaving_does_not_widen_at_their_return`.
