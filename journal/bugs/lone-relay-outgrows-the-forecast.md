# A lone relay outgrew its forecast and its disk limit

**Found by** measuring real peers against the forecast, after [every tile got a line](allies-attest-wrong-tiles.md).

**How it showed.** These are bytes for each float on the busiest peer, from one run each of `benchmarks/peer_memory.py --no-faults` with 8 or 10 steps. With a lone relay no punch works.
The forecast here leaves out the 32 MB that are [kept for downloaders](newcomer-never-catches-up.md), which it now counts too.

| Peers and floats | Memory | Foretold before | Disk | Foretold before |
|---|---|---|---|---|
| 8 x 10M, rounds | 8.5 | 9.5 | 25.2 | 30.5 |
| 8 x 10M, single steps | 14.3 | 20.0 | 40.8 | 45.3 |
| 20 x 4M, single steps | 16.1 | 20.0 | 36.3 | 44.3 |
| 8 x 10M, rounds, a lone relay | 18.1 | 9.5 | 30.2 | 30.3 |
| 16 x 4M, rounds, a lone relay | 41.5 | 9.5 | 47.6 | 30.3 |
| 8 x 10M, single steps, a lone relay | 22.6 | 20.0 | 48.3 | 44.3 |
| 16 x 4M, single steps, a lone relay | 100.8 | 20.0 | 105.5 | 44.3 |

**Cause.** The only dialable peer owns every tile, and keeps each bundle in case of a challenge.

**Fix.** `join` tells a dialable peer what comes on top if it is the only one among the expected members: six bundles for each of the others. For the last four rows that is 12, 38, 22 and 94 bytes.
It does not demand that much, since most runs have other relays.

Those bundles had to stay on the disk, so among 16 simulated peers a lone relay took 14 times their share of its limit. That ended when challenges went: an owner now saves no bundle, and the forecast is three for each other member, of memory alone.
The table was not measured again.

**Tests.** `test_a_lone_relay_keeps_to_the_least_disk_that_it_may_join_with`, `test_a_lone_relay_is_told_what_it_will_hold` and `test_the_forecast_counts_the_history_that_waits_for_downloaders` in `tests/cli/test_forecast.py`.
