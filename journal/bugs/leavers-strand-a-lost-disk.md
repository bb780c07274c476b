# Leavers can strand a swarm whose lost disk has lost its seat

**Found by** a failure of one of our tests, in the simulator. We wrongly took it for a missed trigger, and shortened that test's load. Its second reader refused the change.

**How it showed.** One member of eight had lost its disk, and took two slow steps to load its model. Three others then left. Five were awake, which is a quorum, but no step came in 1,200 s, in 4 of 4 seeds. One leaver's return ended the pause.

**Cause.** Since [seats change sooner](quick-turnover-loses-the-quorum.md), that member has lost its seat by then. The leavers keep theirs for the floor, and go. Its seat needs a block, which the other four cannot commit. We read this from the state, and did not trace the code.

**Open.** No fix was tried. The leavers could wait for a member that is catching up, as the last voter does.

**Test.** `test_a_swarm_goes_on_although_a_lost_disk_has_lost_its_seat_before_others_leave` is expected to fail with three leavers.
