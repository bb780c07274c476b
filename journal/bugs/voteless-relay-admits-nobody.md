# Nobody got a seat through a relay that had no vote

**Found by** an independent test of links (Y3).

**How it showed.** The only dialable member had no vote yet. Newcomers and sleepers behind NAT followed the run through it, and never got a seat.

**Cause.** A peer without a seat gave its entry only to voters that it was linked to.

**Fix.** With no such voter, it gives the entry to its other members, who carry it to the leader.

**Cost.** None.

**Test.** `test_a_newcomer_gets_in_through_a_relay_that_has_no_vote` in tests/protocol/test_guests.py.
