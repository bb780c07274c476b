# Liars can be most of a slice's inputs

**Found by** the project's own check of its promises (K16).

**How it showed.** With 11 of 20 asleep, steps went on with 5 inputs, of which 3 were hostile.

**Cause.** The fewest inputs are a third of the seats, which at the floor of seats is under twice the hostile.

**Open.** No fix has been tried.

**Test.** `test_a_slice_needs_more_than_twice_as_many_inputs_as_can_be_hostile` in `tests/faults/test_halts.py` is expected to fail.
