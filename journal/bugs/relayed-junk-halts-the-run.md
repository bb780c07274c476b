# One member halted the run, and cut honest links, with junk for others (NE1, NE11)

**Found by** an independent test of links. With 25 Mbit/s of parcels from one member of seven, relays with 20 Mbit/s took no step in 75 s. A parcel of the greatest length grew by two bytes as its relay encoded it, and the receiver hung up on the relay.

**Cause.** The quota let each sender have megabytes a second passed on, in the lane of votes. Routed statements had the same hole. A relayed blob was counted only after it had been let into the step's lane, so each block let 4 MB of junk in there.

**Fix.** `net/relayed.py` charges every relayed statement and letter to [a budget](../budgets.md) that follows the uplink. What is over it, or longer than 32 kB, goes behind the step, within a second budget. Nothing longer than a proposal is passed on. A blob joins the step's lane only if it fits that try's allowance. The transport has totals for all that is queued. The case then took 151 steps in 75 s, against 2.05 a second before the attack. The cost is that a relay with a slow uplink may drop honest letters while liars use up the common allowance. Their senders then try other relays.

**Test.** `tests/protocol/test_greatest_floods.py`, `tests/protocol/test_budget.py`, and the attack `junk-mail` in `tests/protocol/test_floods_of_members.py`.
