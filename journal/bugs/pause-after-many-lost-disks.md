# The swarm pauses for good after many lost disks and one silent voter

**Found by** the project's own records (K37), in [recovery.md](../recovery.md).

**How it showed.** Only a successor gets out of it.

**Cause.** The silent voter may be honest and cut off, and alone hold a saved step. So no peer can safely go on.

**Limit.** The pause cannot be fixed. A step counts as saved once a majority of the honest voters hold it. Suppose that its honest holders are those who have since lost their disks, and the silent voter.
Those who answer then say just what they would say if the step had never been made, since the hostile can deny it. A peer that went on in the one case would go on in the other, and give that step a second hash.
No timeout tells a dead voter from one that is cut off. So the peers wait for `fewest_witnesses`, and only a person can give up the silent voter, by founding a successor.

It takes fewer losses than the threat model said, which was about half of the disks. The witnesses must be 2 of 4, 5 of 7, 6 of 10, 12 of 20 or 59 of 100, since a voter with an old disk is allowed for too.
In the simulator, two lost disks and one dead voter of seven made no step in 90 s, with each of three seeds. The threat model now says so.

**The message** named neither the silent voter nor a successor, and those who kept their disks reported no pause at all.
Both now name the voters that they wait for, and say to call those back or to found a successor. One that kept its disk knows only of voters without a link,
so a voter that is linked and silent is named only by those who lost theirs.

**Test.** `test_a_pause_after_lost_disks_ends_when_the_silent_voter_returns` and `test_a_pause_after_lost_disks_names_the_voter_that_can_end_it` in `tests/faults/test_delays.py`.

No expected failure shows this limit.
