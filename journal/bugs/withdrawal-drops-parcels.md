# A relay's withdrawal dropped parcels that it was to pass on

**Found by** an independent test of [the withdrawal of spare requests](timers-assume-quick-uplinks.md), in the simulator.

**How it showed.** Among 20 honest peers on 0.5 Mbit/s, of whom few trained, 16 to 56 parcels were dropped in two steps. They came only with their next try.

**Cause.** A relay that had a blob told the other sources so. They dropped every copy that was queued for its link, also those for a third peer.

**Fix.** A peer withdraws only its own copies.

**Cost.** None seen.

**Test.** `test_a_relay_withdraws_no_parcel_that_it_is_to_pass_on`.
