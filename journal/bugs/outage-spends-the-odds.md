# An outage of the data spent the odds, so crews grew for good (LD4)

**Found by** an independent test of shuffled rings.

**How it showed.** The only source of 54 members was away for two minutes. Up to ten calls followed, and nine crews became six or fewer.

**Cause.** Failed tries bring calls, but a try without data can give no seed.

**Fix.** From revision 2 the ring stays and no call is made after a try in which a job was certified as missing and none had a root. Such a certificate has an honest signer. The try still counts as failed, since a slow download needs the longer deadline. A ring that has no crew left is still replaced. In two real runs of 54 on a busy machine, at most one call fell into failed tries, but three calls still came in all, at and after the source's return.

A second test found why. Members took their waits for data for the time of a batch, and two long times in a row are stated at once. After the source's return, 42 of 53 members had a miss and most stated 3.6 s in place of 0.3 s, so they fell out of the ring together. The job that follows a try without data is therefore no longer timed if it succeeds. On a slow line, that costs one sample.

**Test.** `test_an_outage_of_the_data_spends_no_odds` and `test_the_wait_for_a_source_that_returns_is_not_taken_for_the_time_of_a_batch`.

**Open.** In the first tries of an outage, a member of a larger swarm has not asked all its links by the deadline, so it takes the wait for a slow line. One slow job after the outage then makes two in a row. In a real run with the second fix, the stated times stayed as they were at the return, but rose a step later, and three calls followed. That machine was very busy, which may have added to it. A fix must tell an outage from a slow source, whose waits have to count. `test_nor_is_the_wait_in_the_first_tries_of_an_outage` is the expected failure.
