# Members who go to sleep one by one stop a run of slow steps

**How it showed.** With 60 simulated members asleep for half of each day, a run of rounds took 3 of 37 steps and then stood for 42 hours.

**Cause.** A silent seat goes only after several blocks, and blocks come only with steps. So sleepers gather in the seats until no quorum is left.

**Fix.** [Beats](../beats.md) change the seats while a step is computed.

**Test.** `test_slow_steps_go_on_while_members_fall_asleep_one_by_one` in `tests/faults/test_nights.py`.
