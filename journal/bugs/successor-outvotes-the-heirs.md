# Members who left in turn could take their heir's steps again in a successor

**Found by** an independent test of the fixes to the operator's tools, on real peers.

**How it showed.** Three of four members left in turn at one step, and the fourth trained on. The first to leave founded a successor, and the other two followed unasked. Over 20 saved steps got a second hash, in 2 of 2 tries. With the last to stop as the founder, none did.
Stopping all four at once left one of them a step ahead in 5 of 11 tries.

**Cause.** The [check of the last vote](successor-after-a-last-vote.md) assumes that a quorum of the successor meets every quorum of the earlier run. But the voters shrink with each handover, and the successor seats those of its founder's last block.

**Fix.** A member needs `--at-step` if a quorum of the voters of its own last block has seats in the successor, and the successor has a quorum without them.

**Cost.** It is asked even if those heirs took no step.

**Open.** Nobody is asked about an heir that was away or had no vote in the founder's last block. A successor names its step but no height, so a follower cannot tell that from an heir which left before the founder did, as all do when the founder stops last.
By reading, nor is a member asked that crashed just after its vote for the block that took its seat. The heir keeps its steps, and refuses to follow.

**Tests.** `test_one_who_handed_the_run_over_is_asked_before_its_heirs_are_outvoted`, and the expected failure `test_it_is_also_asked_if_the_founder_last_saw_the_heir_away`.
