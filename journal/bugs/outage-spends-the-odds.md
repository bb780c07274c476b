# An outage of the data spent the odds, so crews grew for good (LD4)

**Found by** an independent test of shuffled rings.

**How it showed.** The only source of 54 members was away for two minutes. Up to ten calls followed, and nine crews became six or fewer.

**Cause.** Failed tries bring calls, but a try without data can give no seed.

**Fix.** From revision 2 the ring stays and no call is made after a try in which a job was certified as missing and none had a root. Such a certificate has an honest signer. The try still counts as failed, since a slow download needs the longer deadline. A ring that has no crew left is still replaced. In two real runs of 54 on a busy machine, at most one call fell into failed tries, but three calls still came in all, at and after the source's return. We suspect the times that members stated after waiting for data, and did not confirm that.

**Test.** `test_an_outage_of_the_data_spends_no_odds`.
