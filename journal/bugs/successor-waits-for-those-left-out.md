# A successor waited for members who were left out with `--without`

**Found by** an independent test of successors.

**How it showed.** Two of four members were lost and left out. The successor took no step, and said that 2 of the 4 peers that it needs had joined.

**Cause.** The file's `min_peers` and `planned_peers` apply anew at each successor's start.

**Fix.** If as many as they ask for have joined once, but fewer remain, `init` lowers them to those who remain. Followers are shown that. A number that the run has never reached is still waited for. In format 7, a successor with steps behind it asks only that so many have ever joined, so nothing is lowered.

**Cost.** None.

**Test.** `test_it_does_not_wait_for_those_who_are_left_out` in tests/cli/test_successor_beginnings.py.
