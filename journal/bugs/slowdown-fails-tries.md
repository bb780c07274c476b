# A slowdown of all machines fails try after try

**Found by** the independent check under load, which made every machine 50 times slower.

**How it showed.** Up to eleven tries failed before the deadlines fitted, and one step took 106 s.

**Cause.** The deadline followed the stated times. It passed while everybody was still computing, and each failed try threw that work away and lengthened the next deadline only a little.

**A fix that is not in yet.** [This patch](../patient-deadlines.patch) applies to 7ca2c04b. A member that is still computing, and knows of nobody with a result, puts off its deadline. It does so until the try has lasted 16 deadlines, so a job that hangs still ends. The time of such a job counts at once. A quorum must agree on a deadline, so one slow member delays nothing by this.

| The first slow step, simulated among 4 to 20 members | Without it, s | With it, s |
|---|--:|--:|
| Batches go from 0.1 s to 5 s | 19 to 20 | 5 to 6 |
| From 2 ms to 40 s | 74 to 156 | 77 to 158 |

The second case is still beyond the bound, and loses tries. We did not double the deadline with each failed try. Tries also fail while data is missing, and the deadline after such an outage would be as long as the outage.

**Its cost.** If the jobs of over a third of the voters hang at once, and they see no other result, the try lasts up to 24 deadlines before its overtime.

**Open.** The patch changes the timing of every test that slows machines down. Two of those lose their trigger, which the patch restores. `test_an_archive_first_fetches_the_steps_that_others_will_prune_first` also fails with it, and we have not traced why. The tests of real peers have not run with it. `test_a_slowdown_of_all_machines_throws_no_job_away` is a strict expected failure, and passes with the patch.
