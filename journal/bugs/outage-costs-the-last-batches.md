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

**Open.** A swarm that allows for a liar can still lose one step's batches. It takes three redraws there to postpone a step's worth. Each further draw would be a further chance for a liar, and voters refuse to renew the draw of a long step that has its gradients, so to give up a try could stop the run. We did not build that.
Where few train, a swarm of any size loses some, as an independent test of the fix found: each trainer takes only one batch after a renewed draw. Six simulated peers used 45 of 48, which `test_an_outage_near_the_end_costs_no_batch_where_few_train` expects to fail.
A second outage in the run's last steps can cost batches in any swarm. A run with a few steps to spare loses nothing to one outage. To let the run grow by a step was not tried, since a script's schedule may end with its last.

**Tests.** `test_an_outage_near_the_end_costs_no_batch`, `test_a_run_ends_although_its_last_batches_always_fail` and `test_an_outage_costs_no_batch_if_the_run_is_longer_than_its_epoch` in `tests/faults/test_failing_batches.py`, and the expected failure `test_an_outage_near_the_end_costs_no_batch_in_a_swarm_that_allows_for_a_liar`.
