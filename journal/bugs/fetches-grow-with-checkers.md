# Peers fetch several times the data that they train on

**Found by** an independent test of links (Y10).

**How it showed.** The manual promised under twice. Seven real peers fetched twice what they trained on, and twenty about 4.5 times.

**Cause.** Each checker of a gradient fetches its batch too. The promise dates from when few gradients were checked.

**Limit.** A member cannot repeat a gradient without its batch. So each batch must reach its whole crew, and keeping shards ahead only moves those downloads to another time. A smaller crew could be all hostile, and one wrong gradient can plant a backdoor. The source could check without a download, but everybody would then have to trust it.

**Open.** That explains only a factor of 4, and in format 6 the same twenty real peers fetched 12 times what they train on in 120 steps. Most of that comes once, in the first ten steps: about two copies of the corpus, which fits what keepers with little room now hold. After those steps they fetch 3.8 times.
Keepers copy their whole share at the start, however little of it the run will read. No fix was tried. `test_a_short_run_fetches_only_what_its_crews_and_keepers_need` in `tests/protocol/test_streaming.py` is a strict expected failure in format 7 too.

**In format 7** each member of a crew fetches its batches, mostly from a mate while the crews stay the same.

**Test.** `test_no_batch_is_used_twice_in_an_epoch_and_only_its_crew_fetches_it` in tests/protocol/test_streaming.py.
