# A passing spell of errors gave up sound batches, or ended the run

**Found by** a second reading of the tests that changed with format 7.

**How it showed.** A task raises an error for a while on every batch except those that it was founded on, as when it reads from a service that is down.
If that lasts for four tries at the last batches of a run by `epochs`, they are left out. If it lasts until 68 batches have failed with no step between, a lone peer's run ends as failed. That number is 64 plus four steps' batches.
Format 6 went on after 150 failed tries, and gave up no batch.

The run names the batches and exits with 2, and no saved step is lost. A lack of memory, missing data, and an error that hits the founding batches too give up no batch.

**Cause.** The ledger counted failed tries, and not time (`rules/queue.py`). When no other batch is left, the postponed ones were dealt again at once. So four tries could pass within a second.

**Fix.** The queue notes which batches have failed since the last step, and for how long by the ledger's clock. Until that is 30 s, the run does not end as failed, and a batch that fails again with no step between is not left out.
After its fourth failure such a batch waits for the clock, and then gets a last try. A bad batch in the middle of a run still costs four tries and no waiting. One among the last batches costs five tries and about 30 s.

Two simpler rules were thought through, and not built. Spacing the same four tries by the clock would delay the end once for each bad batch. Retrying without a pause for 30 s would fill the ledger with failed tries.

**A review found two more faults.**

- A run of any age ended for good after 30 s of errors, although only a successor can go on from there. It now waits for a tenth of its age, and at least 30 s. So a script with a bug still fails at once, and a run of a month outlasts an outage of three days. The last batches of a run wait as long, but an hour at most, since a single bad one among them delays every member's end. Retries come once a tick, so a run also resumes within a tick.
- Batches kept the failures of a spell. Two spells of 15 s with one step between them left out 3 of 40 sound batches, and 12 of 160. Now a step that counts a batch of the spell shows that the errors were passing, and all of the spell's failures are forgotten.

**Limit.** Errors that outlast that wait still cost batches or end the run, with exit code 2. Until it ends, an outage gives the ledger the same entries as a bad batch or a diverged model. A control batch cannot tell them apart, since the task may have cached it. So a rule can only choose how long to wait, and one that waits for ever never reports a bug.

**Tests.** In `tests/faults/test_failing_batches.py`, the two former expected failures pass unchanged. `test_errors_are_waited_out_but_not_for_long` shows that a spell of 15 s costs no batch, and that endless errors stop being retried within a minute. `test_an_older_run_waits_out_longer_errors` and `test_errors_that_come_back_after_one_step_cost_no_batch` failed before the review.
