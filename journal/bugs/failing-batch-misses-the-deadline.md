# A failing batch benched honest crews, and could go unnamed (BA6)

**Found by** an independent test of what a step computes.

**How it showed.** With batches of a second, one NaN batch spoilt a crew in step after step. Honest peers were benched, and short runs ended with 0 and named nothing.

**Cause.** Before it signed, a member computed the job twice, a proven batch, and each batch alone. The deadline allows about 1.4 jobs.

**Fix.** The job stops at the batch that fails, and the later ones are computed alone, so naming them takes the time of one job. The job is repeated only if it failed early. A proven batch is tried only if no batch has worked, and then only if there is time or another job has failed too. So a slow peer whose model has diverged signs one failure before it stops, and a chance error late in a job is no longer retried. Each batch of a job now costs one more read of its gradient.

**Test.** `test_naming_the_batches_that_fail_takes_no_longer_than_the_deadline_allows`.
