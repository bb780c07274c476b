# After a seventh member joins at night, one leave stops the run

**Found by** an independent test of the core.

**How it showed.** Four of six slept, a seventh joined, and one of the two voters pressed Ctrl-C. When the four came back, six of seven were awake and no step came.

**Cause.** `roll.enrol` raises the floor to seven seats at once, and such a layout's roll call fails with three awake. The old layout of two seats stays, and no handover can free either.

**Open.** No fix has been tried.

**Test.** `test_six_of_seven_train_after_the_seventh_joined_at_night` in `tests/faults/test_stalls.py` is expected to fail.
