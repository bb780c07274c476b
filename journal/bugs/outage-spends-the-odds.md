# An outage of the data spent the odds, so crews grew for good (LD4)

**Found by** an independent test of shuffled rings.

**How it showed.** The only source of 54 members was away for two minutes. Up to ten calls followed, and nine crews became six or fewer.

**Cause.** Failed tries bring calls, but a try without data can give no seed.

**Fix.** From revision 2 the ring stays and no call is made after a try in which a job was certified as missing and none had a root. Such a certificate has an honest signer. The try still counts as failed, since a slow download needs the longer deadline. A ring that has no crew left is still replaced. In two real runs of 54 on a busy machine, at most one call fell into failed tries, but three calls still came in all, at and after the source's return.

A second test found why. Members took their waits for data for the time of a batch, and two long times in a row are stated at once. After the source's return, 42 of 53 members had a miss and most stated 3.6 s in place of 0.3 s, so they fell out of the ring together. The job that follows a try without data is therefore no longer timed if it succeeds. On a slow line, that costs one sample.

**Test.** `test_an_outage_of_the_data_spends_no_odds` and `test_the_wait_for_a_source_that_returns_is_not_taken_for_the_time_of_a_batch`.

**The rest.** In the first tries of an outage, a member of a larger swarm had not asked all its links by the deadline, so it took the wait for a slow line. Now one refusal is enough while all sources are down, unless somebody has been slow about that batch. From revision 2 [the pace also changes without a call](../guests-in-the-ring.md), and failed tries bring none, whatever their cause. A real run of 54 then made no call through ten failed tries, though it had seven crews in place of nine soon after. We did not trace that. The tests are `test_nor_is_the_wait_in_the_first_tries_of_an_outage`, `test_the_pace_follows_the_members_without_a_call` and `test_an_outage_of_any_kind_spends_no_odds`.
