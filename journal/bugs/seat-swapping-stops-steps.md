# Two members that took turns at a seat stopped a thin swarm

**Found by** an independent reading of [beats](../beats.md).

**How it showed.** Of 24 simulated members, nine honest ones were awake, which is the floor's quorum. Two others took turns: whichever had a seat left for good, and the other came back.
In the time of four steps the swarm made 462 blocks, opened 124 exchanges and took no step.

**Cause.** While sleepers hold over half of the spare seats, any layout with one sleeper fewer is hurried, and a hurried layout ends the exchange. Nothing bounded how often.
The rule that doubts the fickle did not help, since the sleepers alone were enough for a hurry. By reading, the honest comings and goings of a large swarm near its floor would do the same.

**Fix.** After three handovers, a step is left alone for a third of its age, unless the quorum is lost without the leavers. So a step ends within about four times its exchange, whoever comes and goes. The same attack now leaves two steps of four.
A limit for each member was weighed, but 270 hostile members would still have had 270 turns.

**Cost.** In that respite leavers can use up the last spare votes. Under nine tenths awake, the hostile could by then have paused the run by silence anyway.

**Test.** `test_two_members_that_take_turns_at_a_seat_do_not_stop_a_thin_swarm` in `tests/faults/test_attacks_on_beats.py`.
