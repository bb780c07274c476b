# Spare invitations keep newcomers idle

**Found by** a review of the project (K35). An independent check saw it on real peers. A review of 0.3.0 lists what remained as Z53.

**How it showed.** In a swarm of four with ten unused invitations, a fifth member contributes nothing until enough have come or the rest are withdrawn or expire.

**Cause.** It waits for a census to count it, and must, since the hostile of the planned roll may come first.

**Open.** Format 6 let those who waited contribute, while a voter repeated each of their gradients. Format 7 draws its crews only from the census, so they are idle again. `swarmgrad invite --withdraw-unused` ends the wait.
A small open run has this too: with four members and five sign-ups a day, the fifth member waited.

**Why the first few cannot help.** Of 39 invited people 6 may be hostile, and they would come first. The ledger cannot tell 5 friends from 5 of those. So the founder must compute every batch that counts, and newcomers in its crew would spend their power for no speed at all.
Counting only the invitations up to the highest used number gives the run to whoever holds the first ones. Counting only those who have come after some wait gives it to attackers who wait. Only the organizer knows that the others will not come.

**What could be gained.** Votes need 3t + 1 members, but crews need only 2f + 1. So newcomers could train without votes from 13 of 40 on, in place of 22, and the fifth member of that open run could too. That is not built, since a member without a seat takes no part in the exchange or in its links.

**Test.** `test_a_newcomer_contributes_although_invitations_are_spare` in `tests/faults/test_comings_and_goings.py` is expected to fail.
