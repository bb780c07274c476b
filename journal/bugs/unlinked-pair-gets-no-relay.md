# Two members with addresses that cannot reach each other slow the run (NE3)

**Found by** an independent test of the network. One member gave an IPv6 address while another had only IPv4, or two shared a router that cannot loop a call back. Small swarms with short steps became up to 60 times slower, and `status` named no cause.

**Cause.** If the ledger has an address for either of two members, the courier assumes that they are linked or that one is down, and sends no letter through a relay. Nor does a star pass on the broadcasts of a member with an address.

**Open.** Relaying should depend on whether a link exists. The strict expected failure is `test_two_members_with_addresses_that_cannot_link_keep_the_pace_of_two_behind_nat` in tests/protocol/test_route_gaps.py. Five steps take 41 s there, against 0.7 s.
