# An upgrade at night froze the seats, and shut out sleepers

**Found by** an independent test of the fixes.

**How it showed.** Six members had one spare invitation, and a seventh had left. While four slept, the others went over to revision 2. One of them stayed the only voter, and the run halted when it stopped, although the five others were up. In the simulator a sleeper could prove no snapshot either.

**Cause.** [The first census](late-invitations-keep-no-seats.md) raised the floor to seven. Until a new floor is awake, the seats and the known roll go by the present layout's bound. Both rules did so only if the roll had grown.

**Fix.** They do so whenever the roll's bound is above the layout's.

**Cost.** A bound that revision 1 had left too low holds until a quorum of the new floor has been awake once.

**Test.** The two tests whose names end in `for_an_upgrades_floor` in tests/faults/test_census.py.
