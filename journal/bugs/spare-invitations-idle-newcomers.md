# Spare invitations keep newcomers idle

**Found by** a review of the project (K35). An independent check saw it on real peers. A review of 0.3.0 lists what remained as Z53.

**How it showed.** In a swarm of four with ten unused invitations, a fifth member contributes nothing until enough have come or the rest are withdrawn or expire.

**Cause.** It waits for a census to count it, and must, since the hostile of the planned roll may come first.

**Open.** Format 6 let those who waited contribute, while a voter repeated each of their gradients. Format 7 draws its crews only from the census, so they are idle again.
`swarmgrad invite --withdraw-unused` ends the wait. Their gradients would add no speed, since an honest member must compute each of them too.

**Test.** `test_a_newcomer_contributes_although_invitations_are_spare` in `tests/faults/test_comings_and_goings.py` is expected to fail.
