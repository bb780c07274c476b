# Attackers who chose their numbers could take most of one group's relays

**Found by** a review of the grid. A relay's groups follow from its number, and a newcomer can choose when to join.

**Cause.** A message took the same number of first relays however many served its two groups. Counted among 1,200 members, 150 attackers then held all the first relays on 15 of one group's 31 routes.

**Fix.** Relays beyond the usual honest five count as hostile, so a crowded route takes more of them. That leaves 4 of the 31, and a late vote takes every relay. Drawing the groups from the ring's seed would have changed all links with each ring.

**Test.** `test_attackers_that_choose_their_numbers_cannot_take_over_one_groups_relays` in tests/protocol/test_routes.py.
