# A measured upload rate could stay far too low

**Found by** turning the gauge's pacing off on every other machine, in one run of 1,000 real peers.

**How it showed.** In each step many tiles came late or never, while the machines were half idle. Owners without pacing lost next to none. A fifth of the honest gradients went unused.

**Cause.** Busy machines make queues, so the gauge began to pace. It watched only the few links that counted as distant, and their share of the traffic became the limit for all links.
It also stopped whenever those links were idle, so the rate could not rise again. A peer with neighbours in its own building had the same fault.

**Fix.** While it paces, the gauge watches every link. It goes on for as long as data waits for its rate.

**Test.** `test_a_rate_that_is_far_too_low_rises_on_near_and_distant_links` in `tests/node/test_gauge.py`.
