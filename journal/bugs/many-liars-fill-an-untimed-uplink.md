# Several liars can have a relay pass on megabytes a second

**Found by** an independent test of the budgets. Under `junk-mail`, 44 real peers on eight busy cores took at most one step in 45 s, and the memory of honest peers grew to 2.5 times its size. The peers were waiting for a processor, so [those runs](../floods-on-real-swarms.md) do not show what separate machines would do.

**Cause.** While a relay does not know its uplink's rate, its allowance grows with the number of liars. Six get 2.4 MB/s from each relay. What the receiver does not read stays in the relay's queue, up to the totals of `node/net/crowd.py`.

**Open.** The allowance was cut for swarms of under 20. Beyond that, a smaller reserve would also cut honest members' letters in quick swarms, which we did not measure. A relay should rather pass less on to a receiver whose queue is long.

**Test.** `test_six_liars_get_under_half_of_a_home_line_whose_rate_is_unknown` in `tests/protocol/test_budget.py` is a strict expected failure.
