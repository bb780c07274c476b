# A peer notices the end of a long outage late

**Found by** the project's own records (K41, Z40), in [addresses-and-guests.md](../addresses-and-guests.md).

**How it showed.** After a day's outage that could be 90 minutes.

**Cause.** Dialling backs off, unless the member has answered at that address. A peer forgot those answers when it restarted, as many do during an outage.

**Fix.** They are kept in the folder's file `answered`. That costs a line for each member that the peer has dialled.

**Test.** `test_a_peer_that_restarts_during_a_long_outage_soon_notices_its_end` in `tests/node/test_connecting.py`.

**Limit.** This follows from the design, by reading `net/backoff`, and is in the threat model. A paused peer dials an address at which its member has answered at least every 30 s. The long waits are for addresses at which nobody has ever answered this peer. Such an address is only a member's word, so any bound on the wait would let a liar have the whole swarm dial a third party for ever. Restarting the peer dials at once.

No expected failure shows this limit.
