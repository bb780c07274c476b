# Members that come and go slow rounds down, and very quick changes stop steps

**Found by** simulated [days and nights](../nights.md). A review of 0.3.0 lists what remained as Z24 and Z28.

**Open.** With 60 members who sleep half of the day, hour-long rounds took 62% of their calm steps, since a stand-in must begin from the start.
[Spare checkers](../crews.md#a-silent-or-departed-checker) mend that once members have kept going for a few steps. The first departure from a calm swarm, and any where there is room for only three lines, still costs a turn.
A bare quorum that has restarted behind NAT [can also wait over 90 s for a redraw](beats-put-off-a-redraw.md), as one seed of `test_beats_do_not_keep_a_bare_quorum_from_its_redraw` is expected to show.

With 11 of 20 awake and one relieved every 5 s, steps of about 20 s came once or never in four minutes. Nearly every change then needs new seats, which begins the exchange again and loses the reports of those who have gone.
With a change every 15 s, steps go on. Since [handovers wait for a near step](hurried-beats-starve-steps.md), three seeds have 4, 4 and 6 steps in the time of 9, where they had 2, 2 and 1.
A handover cannot wait for a long step. Where few of 20 train, with steps of 145 s and a leaver every 40 s, one or two steps come in the time of six, as before. Words and checks name their exchange, so those of members who have gone are lost with it.
A whole cure needs an exchange that outlasts a change of voters.

`benchmarks/turnover.py` simulates 100 members with a day of ten minutes, 15 of whom never vote. Since [seats change sooner](quick-turnover-loses-the-quorum.md), one run kept its quorum all day, but had 11 steps in the time of 31. Its last gap was of 8.2 calm steps, and had not ended. Among 300, with 65,536 floats and no limit on processors, one run on f46b2f9f had one step in the time of 31, and then none for 536 s. That was not traced.
The honest then had two or three votes to spare, so each few deaths ended the exchange. A draft that allowed one such regrouping in a step lost the quorum instead, though it also lacked the earlier ticks. Larger swarms were not run.
We did not separate the voters from the grid: recovery, seals and snapshots all rely on knowing the next block's voters, so a mistake there could fork a run.

Where members are awake for a sixth of the day, `init` allows few hostile, so committees have four to six members. Steps of 9 s then had gaps of up to 9 steps, which ended with a redraw.
Most likely a committee had lost its majority, which members without links to it learn only by timeouts. A test of that alone gives 2.4 to 3.2 steps, so the rest is not explained.
With eight seeds that test now gives 1.8 to 4.6 steps. If every member were told of the dead as their links close, its three seeds would give 1.8. But only relays have all those links, and their word would let a liar force redraws.
We let a leader give up once it had lost one of a committee's silent members and had no link to the others. That gave 1.8 to 3.4 steps, and would let a liar force a redraw beside two slow members, so it was not kept.
In another run the only dialable member awake was the attacker, and the run stopped. `init` does not count relays in its margin.

[1,800 real peers](../collective.md#the-second-run-stalled-at-night) took no step in 560 s, for most of which 2.5 went to sleep each second. Blocks went on. [Hurried beats](hurried-beats-starve-steps.md) are the likely cause, but no test repeats it at that size.

Among 1,800 real peers with 2.5 leavers a second, hurried beats kept the quorum, but no step came for 350 s. Each beat sends all reports to a new leader, who needs over 10 s to read them.

**Tests.** `test_a_small_committee_behind_nat_that_loses_its_majority_costs_at_most_one_step`, `test_a_round_is_hardly_late_when_one_checker_goes_near_its_end` and `test_eleven_of_twenty_take_steps_while_they_relieve_each_other` in `tests/faults/test_nights.py` are expected to fail, the last only at 5 s.
