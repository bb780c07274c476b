# The organizer's pause frees no silent seat

**Found by** an independent test of the whole system under recorded load (E3).

**How it showed.** Two of five paused members died, over three minutes apart. `amend --resume` then found no quorum.

**Cause.** A paused run has no beats, and a silent voter loses its seat only by their ticks.

**Fix.** A pause has beats while a voter is known to be silent, and until a layout without it has begun. The clock [stands meanwhile](pause-expires-sleepers.md), so nobody expires.

**Cost.** About ten blocks for each voter that dies. At revision 1 beats would advance the clock, so a run keeps the fault until it has upgraded.

**Tests.** `test_voters_that_die_minutes_apart_do_not_take_the_quorum` and `test_a_pause_behind_nat_frees_silent_seats_expires_nobody_and_comes_to_rest` in `tests/faults/test_starved_steps.py`.
