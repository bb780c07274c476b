# Strangers made a peer say that it must be upgraded

**Found by** an independent test of admission (S12).

**How it showed.** Callers without a pass named revision 99 in a status. The peer reported a pause in every slow step, while it trained on.

**Cause.** It believed a majority of its links, and anybody can add links.

**Fix.** Only members, and contacts that the peer has dialled, count. A peer with neither believes nobody.

**Cost.** None.

**Test.** `test_strangers_cannot_make_a_peer_ask_for_an_upgrade` in tests/protocol/test_guests.py.
