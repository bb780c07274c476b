# An outage near a run's end costs some of its last batches

**Found by** an independent test of the fixes, on real peers. It came with the fix for [bad batches](bad-batch-holds-up-its-epoch.md), so revision 1 does not have it.

**How it showed.** With `epochs = 1`, a lone peer lacked memory for 50 s at step 48 of 60. The run finished with 7 batches never used, and 7 used twice. On 00a47b9d it used each once.

**Cause.** Each redraw postponed a batch. When the hand was empty the next epoch filled it, and the postponed batches came back behind those.

**Fix.** If the batches that come back are enough for all remaining steps, they become leftovers, which are drawn before any hand.

**Cost.** Those batches are not fetched ahead, and their order is known early.

**Open.** The first step after an outage that has emptied the hands still takes the next epoch's batches, so as many of the last epoch's are never used. Each further failed step can cost more.
Only that step tells an outage from batches that always fail. To undo the earlier fix would bring back a stop for good, which is worse.

**Tests.** `test_an_outage_near_the_end_costs_only_one_steps_batches`, and the expected failure `test_an_outage_near_the_end_costs_no_batch`.
