# Members that come and go slow rounds down, and very quick changes stop steps

**Found by** simulated [days and nights](../nights.md). A review of 0.3.0 lists what remained as Z24 and Z28.

**How it showed.** In format 6, each change of seats began the step's exchange again. With 11 of 20 awake and one relieved every 5 s, steps of about 20 s came once or never in four minutes.
[1,800 real peers](../collective.md#the-second-run-stalled-at-night) took no step in 560 s, for most of which 2.5 went to sleep each second.

**Fix.** In format 7 a change of voters disturbs no step. The same 20 members now take at least 7 steps in three minutes.

Twenty members with 0.3 s of delay, of whom 16 were behind NAT, still made at most one step in the minute in which those 16 left and came back. The slices were all there. But each leader proposed new seats after 0.5 s, before the voters' word on the step could reach it, and after each block they had to send that word again. A leader that has signed the step itself now waits two round trips for the others. They make five steps.

1,800 real peers lost two fifths of their speed once sleepers returned. [Guests and spare members](../guests-in-the-ring.md) mend that in a model of the rules.

**Open.** A member that goes in the middle of a step still costs its crew's work, and a try that loses too many is repeated. By default a crew is no larger than its certificate, so it cannot deliver without that member. `slack` buys spare members at the price of fewer crews. Neither choice is wrong, so there is no expected failure.
The night of 1,800 real peers has not been repeated with format 7.

**Test.** `test_eleven_of_twenty_take_steps_while_they_relieve_each_other` in `tests/faults/test_nights.py`.
`test_distant_members_that_sleep_in_turn_keep_a_third_of_their_pace` in `tests/faults/test_comings_and_goings.py` covers the slow lines.
