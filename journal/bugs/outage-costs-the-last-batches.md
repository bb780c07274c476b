# An outage near a run's end costs some of its last batches

**Found by** an independent test of the fixes, on real peers. It came with the fix for [bad batches](bad-batch-holds-up-its-epoch.md), so revision 1 does not have it.

**How it showed.** With `epochs = 1`, a lone peer lacked memory for 50 s at step 48 of 60. The run finished with 7 batches never used, and 7 used twice. On 00a47b9d it used each once.

**Cause.** Each redraw postponed a batch. When the hand was empty the next epoch filled it, and the postponed batches came back behind those.

**Fix.** In a run's last epoch, unless that is its first, the batches that come back become leftovers, which are drawn before any hand.
A first fix did so only if they filled all remaining steps. An independent test of the operator's tools showed that a run of 66 steps on 60 batches then never used 9 of them. To look only one hand ahead would not do either, since a batch can stay in a shuffle buffer until its epoch ends.

**Cost.** Those batches are not fetched ahead, and their order is known early.

**The first step after the outage** still took the next epoch's batches, so as many of the last epoch's were never used. Only such a try tells an outage from batches that always fail, so no rule for the draw alone can close this. A second reader saw that the try need not become a step.
Where the swarm allows for no liar and a step on other batches would leave too few steps for the postponed ones, every other draw now tries those again. A leader whose try on other batches succeeds gives it up, once in a step, and the redraw brings the postponed ones. If they fail even then, the next such try counts.
A real lone peer that lacked memory for 20 s near its end computed 29 of its 30 batches before, and all of them now. In return, batches that always fail cost such a step four redraws in place of one, and more with more leaders.

**No longer silent.** A run by `epochs` [counts those batches](../left-out.md), exits with 2, and gives the steps that would use them.

**Answered by format 7.** A run by `epochs` ends when its queue is empty, and not at a step. A crew that lacks memory signs that it has no result, and such batches are never given up.
If every batch raises an error, as with a failed disk, the peers stop and say so, and after a restart they use all the batches.

**Tests.** `test_outages_near_the_end_cost_no_batch` in `tests/counting/test_simulated_runs.py` has two outages among 1, 6 and 7 peers. The test after it has the failed disk.
