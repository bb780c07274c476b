# A suspension runs out while nobody trains (RV8)

**Found by** an independent review of the protocol, by reading the rules.

**Cause.** A suspension lasts for a number of tries, and each block without crews counts as a try. So a first suspension ends after about six minutes in which blocks are made but nobody trains.

**Fix.** At revision 2 a try without crews lengthens the suspension by one, unless the suspended are all that a crew lacks. [The ladder](../convictions.md) says why.

**Test.** `test_a_suspension_does_not_run_out_while_nobody_trains` and the next one in tests/protocol/test_standing.py.
