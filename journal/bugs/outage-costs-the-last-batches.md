# An outage near a run's end costs some of its last batches

**Found by** an independent test of the fixes, on real peers. It came with the fix for [bad batches](bad-batch-holds-up-its-epoch.md), so revision 1 does not have it.

**How it showed.** With `epochs = 1`, a lone peer lacked memory for 50 s at step 48 of 60. The run finished with 7 batches never used, and 7 used twice. On 00a47b9d it used each once.

**Cause.** Each redraw postponed a batch. When the hand was empty the next epoch filled it, and the postponed batches came back behind those.

**Fix.** In a run's last epoch, unless that is its first, the batches that come back become leftovers, which are drawn before any hand.
A first fix did so only if they filled all remaining steps. An independent test of the operator's tools showed that a run of 66 steps on 60 batches then never used 9 of them. To look only one hand ahead would not do either, since a batch can stay in a shuffle buffer until its epoch ends.

**Cost.** Those batches are not fetched ahead, and their order is known early.

**Open.** The first step after an outage that has emptied the hands still takes the next epoch's batches, so as many of the last epoch's are never used. Each further failed step can cost more.
Only that step tells an outage from batches that always fail. To undo the earlier fix would bring back a stop for good, which is worse.
No rule for the draw can close this. If the remaining batches always fail, it must at some try draw others. An outage that ends just before that try gives the same ledger, and so the same step. A run with a few steps to spare loses nothing.
A second reader accepts this for the draw, but not as proof that no fix is possible: it assumes that a try which succeeds becomes a step. That try could be discarded and the postponed batches tried once more, which only a second outage would defeat. Or the run could grow by a step, which changes what its organizer asked for. Neither was tried.

**Tests.** `test_an_outage_costs_no_batch_if_the_run_is_longer_than_its_epoch`, `test_an_outage_near_the_end_costs_only_one_steps_batches`, and the expected failure `test_an_outage_near_the_end_costs_no_batch`.
