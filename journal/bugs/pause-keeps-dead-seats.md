# The organizer's pause frees no silent seat

**Found by** an independent test of the whole system under recorded load (E3).

**How it showed.** Two of five paused members died, over three minutes apart. `amend --resume` then found no quorum.

**Cause.** A paused run has no beats, and a silent voter loses its seat only by their ticks.

**Open.** A pause loses its quorum once a third of the voters have gone without notice, however slowly. Only their return or a successor helps. Beats that go on while a voter is silent might mend it, if they expire nobody. That was not tried.

**Test.** `test_voters_that_die_minutes_apart_do_not_take_the_quorum` in `tests/faults/test_starved_steps.py` is expected to fail in a pause.
