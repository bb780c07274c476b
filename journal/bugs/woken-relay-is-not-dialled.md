# Nobody dialled a relay that woke

**Found by** giving the simulator the real peers' waits between dials.

**Cause.** While relays are few, members behind NAT keep dialling those that sleep. Each wait is up to 6% of the time that dials have failed, which is 43 minutes after a night.
The relay cannot dial them, so it got a seat and tiles, and no links.

**Fix.** A presence in the ledger cuts the wait short. An address may be a third party's, so only every other dial can come early.

**Tests.** `test_a_relay_that_has_slept_for_hours_is_dialled_as_soon_as_it_is_back` in `tests/faults/test_nights.py`, and two in `tests/node/test_connecting.py`.
