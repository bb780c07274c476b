# One lying voter kept a leaver waiting for up to an hour

**Found by** the independent check, in a load of rounds with a `false-history` attacker.

**How it showed.** Five times a peer that got SIGTERM gave up its seat, and then still ran after 150 s, although the swarm trained on. No data was lost.

**Cause.** A leaver serves until a quorum, or else every linked voter, says that it has the last step. These leavers were behind NAT and linked to less than a quorum, and one linked voter denied having the step. That wait ends after a minute without requests for blobs, but anybody's request renewed it, and a swarm that trains always has some.

**Fix.** The wait also ends once the present voters have stored a later step. A quorum has then signed the hash of the leaver's last step. That quorum must be sure to hold an honest member who stays, or leavers could each rely on the other.

Our first fix asked that the leaver has no seat. It passed its test, but the real load hung as before. Those leavers had kept their seats, because the swarm was at its fewest voters.

**Test.** `test_a_voter_that_denies_having_the_last_step_keeps_no_leaver_while_steps_go_on` fails without the fix.
With it, `load.py --counted --peers 10 --way rounds --attacks false-history --occasions night` had no hang in five nights. The first fix had two in two nights.
