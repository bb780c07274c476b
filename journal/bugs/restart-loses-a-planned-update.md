# After a restart, a try waited for updates that nobody held

**Found by** the independent check, in a case that stops and starts a lone founder.

**How it showed.** A peer with 10 million floats did nothing for 101 s after its start, and gave no reason. Any swarm did the same if a whole crew restarted after its update had entered the plan, as in a blackout.

**Cause.** Updates are kept only in memory, and members computed only before the plan. So the try waited for the exchange's deadline. After a start, that rests on a guess of 1 MB/s, which would make it about four hours for 1.3 billion parameters.

**Fix.** A member computes its job again if the plan has its share and its own memory has none. `test_updates_that_a_restart_has_lost_are_computed_again_and_the_try_goes_on` fails without that.

**Cost.** A member that restarts alone begins one job in vain, and stops once the step is committed.

**What failed first.** Such a member also timed a batch, as one without a job does, and so computed twice. That delayed the first new block after a reboot of 50 from 2.66 s to 3.14 s, and a test failed. It is now 2.68 s.
