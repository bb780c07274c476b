# Leavers stranded a swarm whose lost disk had lost its seat

**Found by** a failure of one of our tests, in the simulator. We wrongly took it for a missed trigger, and shortened that test's load. Its second reader refused the change.

**How it showed.** One member of eight had lost its disk, and took two slow steps to load its model. Three others then left. Five were awake, which is a quorum, but no step came in 1,200 s, in 4 of 4 seeds. One leaver's return ended the pause.

**Cause.** Since [seats change sooner](quick-turnover-loses-the-quorum.md), that member has lost its seat by then. It saw that the quorum was at stake, but asks for a seat only once it has a model.
The leavers wait for a member that has called since the ledger last heard of it. A lost disk's first entry comes after its call, so they took it for a leaver that lingers, and went after 3 s. Its seat then needed a block, which the other four could not commit.

**Fix.** All of it is policy.

1. A member asks for its seat before it is ready, if those who stay are no quorum without it, but enough to include an honest holder of every saved step. The leavers seat it and go, and the run goes on once its model is loaded.
2. If fewer stay, the leavers may have the last copies. They then wait for a linked member that lost its seat by silence, as [the last voter does](last-voter-leaves-its-successor.md), and no longer than that one: 45 s, or up to 105 s after it last fetched from them. A load that takes longer finds the run paused until a leaver is back.
3. Where any member may be hostile, fetching prolongs that wait by an hour at most. A liar could hold a leaver for ever before.

**That caused a stall,** which an independent test of the fix showed on real peers. A lost disk that still had its seat counted it among those that the others must fill. So it asked to keep it, and with four members one Ctrl-C stopped the run until its model was loaded. It now reckons as if it were away.

**Cost.** If several such members ask at once, the new quorum may have to wait for a load, and a leaver that comes back has no seat and cannot end that wait. An honest download of over an hour loses its leavers.

**Tests.** In `tests/faults/test_old_disks.py`: `test_a_swarm_goes_on_although_a_lost_disk_has_lost_its_seat_before_others_leave`, `test_leavers_wait_for_lost_disks_that_may_need_their_copies`, `test_a_lost_disk_that_still_loads_keeps_no_seat_that_the_others_can_do_without` and `test_a_liar_that_never_stops_fetching_holds_no_leaver_for_ever`.
