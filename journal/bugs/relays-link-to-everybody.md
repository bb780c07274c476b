# With very few dialable members, each is linked to everybody

Where few could be dialled, a leader read each report once for every relay, and each relay had a link to every member. [Groups and collectors](../hubs.md) mend most of that.

**Limit.** If nearly all dialable members may be hostile, which is the case if fewer than nine are sure to be honest, the swarm stays a star at any size, since a lone honest relay needs every link. Among 1,000 real peers, a block then took 2 to 3 s from its proposal, against 0.9 s on the grid.

**Open.** With more relays, the busiest still misses the aim of 1,000 links. Among 10,000 members of whom 20% are dialable, [the routes](../hubs.md) alone give it 1,774, and training adds one for each crew. Among 1,800 the routes give it 447. `test_no_relay_among_ten_thousand_members_needs_over_a_thousand_links` in `tests/protocol/test_routes.py` is a strict expected failure.

**The margin of `init` (Z42).** A review of the known bugs noted that a run had stopped when its only awake relay was the attacker, and that `init` planned only for a quorum. No peer can mend that stop: two members that cannot punch have no other way to each other.
`init` cannot know who will take calls, so it now says how many must: all the attackers, and so many honest ones that all sleep at once as rarely as the quorum fails. `test_init_counts_the_relays_that_sleepers_need` in `tests/cli/test_turnout.py` shows it.
