# `planned_peers` shut out sign-ups (S5)

**Found by** an independent test of admission.

**How it showed.** With ten planned peers and `max_invitations = 10`, a sign-up key admitted one member, and the run never began.

**Cause.** Planned peers began as unused invitations, for which a key must leave room.

**Fix.** A run that is founded at revision 2 counts them apart, and any admission fills one. At revision 1 `invite` refuses a key that would have no room, and `--withdraw-unused` frees the places.

**Cost.** None.

**Test.** `test_sign_ups_fill_the_places_of_the_planned_peers` and the next in tests/protocol/test_invited.py.
