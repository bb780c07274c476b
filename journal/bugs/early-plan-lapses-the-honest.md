# One early plan made a liar the only leader, or forced a redraw

**Found by** an independent test of the guards against liars, on real peers (H3, and the forced redraw of H8).

**How it showed.** A leader sent a plan before any tile existed. Every voter complained of the other owners at once, all seven honest peers lapsed, and the liar led 64 blocks of 64. If it resigned after the plan, the next two leaders were told of no tiles, and redrew.

**Cause.** A plan ended a voter's own wait for its tiles. The order of leaders passed over any number of lapsed members.

**Fix.** That wait now goes on under a plan. Until it is over a voter complains of nobody, and forgets the plan when its round ends.
A finished slice does not stand in for the wait, since a liar can plan the first true tile that it sees. Three more things went by a plan alone:

- An owner whose tiles were not planned dropped its uploads, inputs included, and never sent them again. It now does so only after its own wait, and with enough for a step.
- An honest leader kept its predecessor's plan of true tiles, even if they were too few, and so lost its turn.
- A member blamed those whom it had asked to pass on a tile, and stopped asking around for good.

From revision 2, slow and lapsed members are passed over only while three times as many as may be hostile are left to lead.

**Cost.** A voter that had a true plan before its wait was over reports to the next leader only when it is. An owner that is left out may upload a little longer.

**Tests.** `test_an_early_plan_draws_no_complaint_and_costs_only_its_own_round`, with the attack `proposals:Hustle` at three moments, and `test_lapses_cannot_leave_all_the_turns_to_a_few`. The third item has no test of its own.
