# A member on a thin downlink held up its crew in every step

**Found by** tracing the case `uneven`, once the simulator had downlinks.

**How it showed.** Without any attack, steps took 14 to 20 s in place of 10. A few quick machines got each step's slices seconds after the others, and their crews missed the deadline.

**Cause.** A member's stated time covers its late model only beyond half a wait, and a thin uplink makes that wait long.

**Fix.** The allowance is now bounded by the swarm's exchange. A member whose parts usually come later than promised counts its worst recent delay. [Unlike machines](../unlike-machines.md#a-thin-downlink-must-show-in-the-stated-time) has the options.

**Test.** `test_a_quick_machine_on_a_thin_line_states_a_time_that_keeps_it_out_of_the_crews`.
