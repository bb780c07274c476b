# Where few train, members that come and go restart a slow exchange

**Found by** an independent test of slow slices (U5).

**How it showed.** Among 24 or 28 real peers, a change every 22 to 25 s began the exchange again while its inputs travelled. Simulated at 1.3B parameters, no step came in 5,000 s.

**Cause.** Any absence lets the next beat open a new exchange, unless voters are `under_way`. Most voters are checkers, and those count as such only once they hold half of the inputs.

**Open.** In a trial, a checker was under way once enough trainers had given their word, and real peers had no more restarts. That changes when seats can be handed over. It was not tried on real peers under attack, and is not in the code.

**Test.** `test_checkers_that_leave_restart_no_exchange_whose_inputs_are_travelling` in `tests/faults/test_starved_steps.py` is expected to fail.
