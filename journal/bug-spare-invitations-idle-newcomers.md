# Spare invitations keep newcomers idle

**Found by** a review of the project (K35). An independent check saw it on real peers.

**How it showed.** In a swarm of four with ten unused invitations, a fifth member contributes nothing until enough have come or the rest are withdrawn or expire.

**Cause.** It waits for its seat, and must, since the hostile of the planned roll may come first. A contribution needs no seat, but `_add_contributors` passes over waiting members.

**Open.** No fix has been tried.

**Test.** `test_a_newcomer_contributes_although_invitations_are_spare` in `tests/faults/test_stalls.py` is expected to fail.
