# Where few train, members that come and go restart a slow exchange

**Found by** an independent test of slow slices (U5).

**How it showed.** Among 24 or 28 real peers, a change every 22 to 25 s began the exchange again while its inputs travelled. Simulated at 1.3B parameters, no step came in 5,000 s.

**Cause.** Any absence lets the next beat open a new exchange, unless voters are `under_way`. Most voters are checkers, and those count as such only once they hold half of the inputs.

**Fix.** A member is under way once it has any trainer's word. In a long step it also stops waiting for the word of a trainer that the ledger shows as away.

**Cost.** From the first word on, a change of seats that is not urgent waits for the step. A hostile trainer can give its word early, which gains it nothing else.

**Test.** `test_checkers_that_leave_restart_no_exchange_whose_inputs_are_travelling` in `tests/faults/test_starved_steps.py`.
