# A large swarm crawls at night although an honest quorum is awake (ST1)

**Found by** an independent test of 1,000 real peers. Half of the honest members left, while the attackers kept their seats but neither voted nor relayed. Steps then took 47 to 159 s, against 13 s without the attack.

**Cause.** A grid picks so many first relays that 5% of the routes may have only hostile ones, and each such route loses a whole group's votes. At night the quorum can spare about as much, so many honest leaders cannot gather one. The star takes over only after 120 s without a block, and one lucky block starts that wait again.

**Fix.** The odds of a route follow from the votes that the quorum can spare, sleepers that only fill seats are no relays of a grid, and a late vote takes every shared relay. Voters that are in no certificate lead last. [Hostile leaders and relays](../hostile-leaders.md) has the figures.

**Tests.** `test_at_night_nearly_every_honest_leader_on_a_grid_reaches_a_quorum` in tests/protocol/test_route_gaps.py, and `test_steps_go_on_although_the_first_relays_of_every_group_drop_everything` in tests/faults/test_collectors.py.
