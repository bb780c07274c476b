# A large swarm's pause blames members who are there, and disks that are not full (ST3)

**Found by** an independent test of 1,000 real peers. In a partition, one `status` listed 826 voters as missing where about 440 were cut off. Forty-five peers said that another member's disk was most likely full, and none was.

**Cause.** A stalled peer names every voter whose vote it has not seen, but on a grid it sees only some votes. It also takes a status of any age as proof that a block is still unsaved.

**Fix.** On a grid a peer names only the voters that have failed a poll. It blames a disk only for a status that came ten seconds or more after the block.

**Tests.** `test_a_pause_on_a_grid_names_no_member_of_the_same_side_as_missing` in tests/protocol/test_route_gaps.py, and `test_only_a_late_status_shows_a_full_disk` in tests/protocol/test_status_poll.py.
