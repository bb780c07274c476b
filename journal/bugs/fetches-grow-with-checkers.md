# Peers fetch several times the data that they train on

**Found by** an independent test of links (Y10).

**How it showed.** The manual promised under twice. Seven real peers fetched twice what they trained on, and twenty about 4.5 times.

**Cause.** Each checker of a gradient fetches its batch too. The promise dates from when few gradients were checked.

**Limit.** A checker cannot repeat a gradient without its batch. So each batch must reach its trainer and every checker, and keeping shards ahead only moves those downloads to another time.
A factor under two would need less than one checker for each gradient. Twenty members may hold three liars. With only two checkers, a liar has its allies in those places in about one step of 170, and one wrong gradient can plant a backdoor.
The source could check without a download, but everybody would then have to trust it. So the factor is one more than the [lead](../lines.md), and the manual says so.

**Open.** That explains only a factor of 4, and the same twenty real peers now fetch 12 times what they train on in 120 steps. Most of that comes once, in the first ten steps: about two copies of the corpus, which fits what keepers with little room now hold. After those steps they fetch 3.8 times.
Keepers copy their whole share at the start, however little of it the run will read. No fix was tried. `test_a_short_run_fetches_only_what_its_trainers_checkers_and_keepers_need` in `tests/protocol/test_streaming.py` is a strict expected failure: seven simulated peers fetch 15 times, where trainers, checkers and three spare copies need 5. It passes if they have no room for spares.

**Not done.** Asking the batch's trainer before the source would move uploads from the source to volunteers, and leave the total as it is.

**Test.** `test_peers_fetch_a_batch_only_for_its_trainer_and_the_checkers_that_it_needs` in tests/protocol/test_streaming.py. It shows that one checker fewer is unsafe, and that peers fetch under a tenth more than that floor.
