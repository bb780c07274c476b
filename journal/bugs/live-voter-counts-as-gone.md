# A live voter counted as gone, which ended an exchange

**Found by** `test_liars_cannot_hold_a_step_on_slow_lines`, which failed under `last-moment` at two commits and then passed, because its draws had moved.

**How it showed.** Among 14 peers on lines of 1 Mbit/s, a beat ended an exchange that had run for a minute. It did so in 13 of 20 seeds, against 4 before [seats changed sooner](quick-turnover-loses-the-quorum.md).

**Cause.** The two liars vote too late for any certificate, and so lose their seats. They are half of the four spare votes, for which the hurry undoes no work. But once the next layout was due, each voter that had not answered its roll call counted as gone too.
A voter answers by its vote, and a certificate closes at a quorum. So a live one that two certificates had left out made three, and the quorum seemed to be at stake.

**Fix.** Only those without a vote count as gone for want of an answer. A dead voter shows as elsewhere: by its link, by a poll, or by the blocks after a tick.

The same four seeds as before still give up an exchange. In three, the liars are half of a committee, so no step could be audited without a new layout. The fourth is a redraw in a height's third round, which we did not trace.

**That caused a stall in the simulator,** found by an independent test of the fix. Three of ten voters had lost their disks and were still loading, so the coming layout could not get its answers. Nobody hurried, and one leaver took the quorum, in 9 of 9 seeds. Real peers did not show it. Voters are now spared only if the layout can begin without their answers. The figures of seeds here are from before that.

**Cost.** A voter that dies just as a layout is dealt may be counted a few seconds later. With a silent relief every 10, 7 and 5 s among 17 peers, the quorum held in 12, 11 and 0 of 12 seeds, both before and after.

**Test.** `test_a_live_voter_that_two_certificates_leave_out_ends_no_exchange` in `tests/faults/test_slow_lines.py`, and `test_a_leaver_strands_no_swarm_in_which_lost_disks_hold_seats_and_still_load` in `tests/faults/test_old_disks.py`.
