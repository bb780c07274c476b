# A newcomer may never catch up

**Found by** the project's own records (K39), in [outrun.md](outrun.md).

**How it showed.** A link that barely carried the aggregates was admitted, and stayed behind.

**Cause.** It cannot follow a swarm that steps or prunes faster than it fetches.

**Open.** It still shows in the simulator. A lone founder takes steps of 56 ms and keeps the least history, and a newcomer is 1.5 s away. With each of six seeds the newcomer began three to five downloads,
and had no model after 25 s and 440 steps. It gets the model if the founder keeps an archive. The narrow link was not rechecked, since the simulator has no limits on downlinks.

No fix has been tried. The likely one is that a peer keeps a checkpoint, and the aggregates after it, for a bounded time after it has served that manifest. That would not help a link that cannot carry the aggregates.

**Test.** `test_a_distant_newcomer_gets_the_model_of_a_quick_swarm` in `tests/faults/test_delays.py` is expected to fail without an archive, and passes with one.
