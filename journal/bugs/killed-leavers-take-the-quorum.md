# Leavers that are killed while a handover waits can take the quorum

**Found by** an independent test of the fix that lets [a handover wait for a step](hurried-beats-starve-steps.md).

**How it showed.** Two of four real peers were told to leave early in a step of 19 s, and killed 10 s later, as a container's stop does by default. The other two had no quorum, in two runs of two. Before that fix, both leavers were free after 3 s.

**Cause.** The wait of up to 30 s counted on the leavers' votes, even where the others were no quorum.

**Fix.** There is no wait while more voters have given notice in the last 10 s than the quorum can spare. The hostile are too few to cause that alone.
That left two killed leavers and two deaths among ten simulated voters, which took the quorum. So a step's first handover does not wait either if over half of the spare votes give notice within 2 s, as at one shutdown. Such notices start it at once, and not at the next heartbeat.

**Cost.** Such a handover ends the exchange, as it did before. Attackers who hold half of the spare votes can cause one in each step.

**Failed attempts.** We cut the wait to 5 s whenever the quorum needed a leaver. Then we counted the silent along with the recent leavers. Under steady turnover, steps of 4 s took up to 46 s and 25 s again.

Leavers that are spread over a longer time still wait. Each that is killed counts as silent from then on, like any voter that [goes without notice](quick-turnover-loses-the-quorum.md).

**Tests.** In `tests/faults/test_starved_steps.py`: `test_leavers_whom_the_quorum_needs_hand_over_before_a_shutdown_kills_them`, and `test_voters_may_die_while_a_handover_waits_for_a_step`, which failed with two deaths.
