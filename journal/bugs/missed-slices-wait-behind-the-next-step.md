# A member that lacked slices at the commit fell a whole step behind

**Found by** simulations of slow lines.

**How it showed.** A step needs only a quorum, so up to a third of the members still lack slices when it is committed. Among 20 members at 0.25 Mbit/s, the last of them applied a step 76 to 179 s after the first. They then missed their jobs, and steps were about half full. That cost time, and no data.

**Cause.** Such a member forgot the exchange, and asked random links for the slices. Most of those were not its neighbours, and so sent them only after all the inputs and slices of the next try. It also asked for slices that were on their way, and for those that it held without a certificate.

**Fix.** As a try ends, the exchange hands over what it knows: the slices that it holds, who has offered the others, which copy is on its way, and how long one should take. A member serves its neighbours of the last try as urgently as those of the present one. The same swarm then made 0.23 to 0.26 batches a second in place of 0.11 to 0.13.

**Open.** A voter outside the crews has only three suppliers, each of which sends it two slices ahead of the next try. If it lacks more, it can still fall a step behind. No job waits for it.

**Test.** `test_members_that_the_quorum_has_not_waited_for_soon_have_the_step_too` in `tests/faults/test_slow_lines.py`. Beside it, `test_every_member_has_a_step_within_a_third_of_that_steps_time` is that test's first form, and a strict expected failure.
