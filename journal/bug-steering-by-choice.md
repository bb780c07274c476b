# Choices among true values still drag the model a little

**Found by** the project's own records (K19), in [steering.md](steering.md).

**How it showed.** The total shift was 2.4 to 2.6 times that of chance, and grew.

**Cause.** There are two. An owner can try subsets of its inputs, and what the rounding of its carry loses is never made up. Under about 40 members a grid has at most four columns, and a carry has 4 or 6 bits. Besides that, each rule that makes a value fall due has a way out for honest failures.

**Attempts.** Each is one simulated run of 20 peers with all tactics, over 2,000 steps on d45548a. The errors are 0.002.

| Change | Shift | Total after each quarter, as a multiple of chance |
|---|---|---|
| none | 0.009 | 1.7, 2.0, 2.0, 2.0 |
| attackers do not try out roundings | 0.003 | 1.3, 1.0, 0.9, 0.7 |
| carries of 8 bits | 0.004 | 1.3, 1.2, 1.0, 0.9 |
| tiles and slices of 8 bits | 0.001 | 0.8, 0.6, 0.3, 0.4 |

**Open.** So carries of 8 bits on every grid bring 20 peers back to chance, for about 8% more upload. It does nothing for 100 peers, whose carries have 8 bits already. We did not measure those again.

**Tried and taken back.** 68888d7 gave carries 8 bits, except in rounds of 2 bits, where that took 4 more bytes of memory for each float. The test below passed, and upload rose by 17% at 6 peers and 8% at 20. The limit on a link's blobs, the forecast and the room for bundles had to grow with it.
But `test_every_owner_that_serves_no_inputs_loses_its_tile_if_no_attester_serves_them` in `tests/lab/test_attacks.py` then failed: one of its four hoarders was not suspended in 40 steps. That was not diagnosed, and the real-process tests had not run with the change, so it was reverted. It is worth applying again once that is understood.

**What no rule can remove.** A member knows its value before anybody else, and a step must go on without a member that has crashed. So an attacker can always choose between a step with its value and one without. Counting the value later restores the sum but not the path, since the steps in between used other parameters. Only waiting for every member would remove that choice, and then one silent member would stop the run. This argues that some shift remains, and not that today's is the least.

**Test.** `test_an_owner_gains_little_from_what_the_rounding_of_its_carry_loses` in `tests/lab/test_steering.py` is expected to fail on three columns, where an owner gains 20 times as much as on six.
