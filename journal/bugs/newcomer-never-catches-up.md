# A newcomer may never catch up

**Found by** the project's own records (K39), in [outrun.md](../outrun.md).

**How it showed.** A link that barely carried the aggregates was admitted, and stayed behind.

**Cause.** It cannot follow a swarm that steps or prunes faster than it fetches.

It showed in the simulator too. A lone founder takes steps of 56 ms and keeps the least history, and a newcomer is 1.5 s away. With each of six seeds the newcomer began three to five downloads,
and had no model after 25 s and 440 steps. It got the model if the founder kept an archive. The narrow link was not rechecked, since the simulator has no limits on downlinks.

**Fix.** A peer prunes only when its folder is at its limit, so it has no room on disk to keep more. It keeps what it prunes in memory instead, once somebody has asked for a recent manifest.
That is at most 32 MB, of which the oldest goes first, and it ends after 60 s or 1,024 steps without a use. So a hostile asker can take that memory, but no disk, and pins nothing old.
The peer's own reads never see these blobs, since it must not take them for saved.

A first version had no limit in seconds. Wiped peers were then sent old aggregates that they went on to skip, and `test_memory_levels_off_under_churn` failed.

**Cost.** Up to 32 MB, which the forecast of memory counts.

**A lone voter (Z36).** On real peers, one that took 14 steps a second on a capped uplink still outran 6 of 13 newcomers until it was paused. It now rests 0.5 s after each block while an admitted guest, or a member without a place, has been fetching from it for over 10 s. Watchers do not count.
All of them share an allowance of about two minutes, which comes back at a tenth of the time, so one that only pretends takes a tenth of the pace. A newcomer that gets a vote in this way then slows the run as any slow voter does.

**A slow uplink (NE9).** An independent test of the network found that none of three newcomers joined a founder with 20 Mbit/s and 3 million parameters in four minutes. Half a second was less than its uplink needed, and newcomers that waited for their answers seemed to have given up.
It now counts a step's time on its uplink for each request, and rests until those have left, for at most 10 s at once and within the same allowance. The three joined after 22 s. A rest of two steps for each newcomer had failed, since they ask for dozens of steps at once.
The test is `test_a_lone_voter_rests_for_as_long_as_its_uplink_needs_for_its_newcomers`.

**Open.** Two or more voters do not slow down for a newcomer whose link cannot carry their aggregates, since it could not use a seat among them at their pace. They could rest as a lone one does, which was not tried.
`test_a_few_voters_slow_down_for_a_newcomer_that_they_outrun` in `tests/faults/test_narrow_links.py` is a strict expected failure with two.

**Test.** `test_a_distant_newcomer_gets_the_model_of_a_quick_swarm` in `tests/faults/test_comings_and_goings.py`. The bounds, and `test_a_lone_voter_slows_down_for_a_newcomer_that_it_outruns`, are in `tests/faults/test_narrow_links.py`.
