# The lab's false accuser never accused unless it owned a tile, so a test failed by chance

**Found by** a run of the whole suite.

**How it showed.** The swarm of `tests/cli/test_verify.py` ended after 70 steps with `cry-wolf` not banned. It had brought no case.

**Cause.** It owned no tile in either layout, which is about one draw in a hundred. It then waited for an input's bytes as an exhibit, and those never came. Four of 24 simulated draws had it without a tile, and it was quiet in all four, on 00a47b9d too.

**Fix.** A charge of a wrong gradient needs no exhibit, so it accuses from the tile's signed inputs.

**Cost.** None.

**Test.** `tests/lab/test_false_accuser.py`.
