# Choices among true values still drag the model a little

**Found by** the project's own records (K19), in [steering.md](../steering.md).

**How it showed.** The total shift was 2.4 to 2.6 times that of chance, and grew.

**Cause.** There are two. An owner can try subsets of its inputs, and what the rounding of its carry loses is never made up. Under about 40 members a grid has at most four columns, and a carry had 4 or 6 bits. Besides that, each rule that makes a value fall due has a way out for honest failures.

**Attempts.** Each is one simulated run of 20 peers with all tactics, over 2,000 steps on d45548a. The errors are 0.002.

| Change | Shift | Total after each quarter, as a multiple of chance |
|---|---|---|
| none | 0.009 | 1.7, 2.0, 2.0, 2.0 |
| attackers do not try out roundings | 0.003 | 1.3, 1.0, 0.9, 0.7 |
| carries of 8 bits | 0.004 | 1.3, 1.2, 1.0, 0.9 |
| tiles and slices of 8 bits | 0.001 | 0.8, 0.6, 0.3, 0.4 |

**Fix.** A carry has 8 bits on every grid. The table's third row is the evidence, and that long run was not repeated. It does nothing for 100 peers, whose carries had 8 bits already, and we did not measure those again.

A link had room for three gradients, which a full tile on two columns now passes, so the carry has room of its own. The forecast and the room for early messages count it too.
The self-test's hashes changed where they cover such a carry. The code from before gives the new ones if only that width is forced to 8 from outside.

**Cost.** With one attester, a simulated peer sent 17% more bytes of blobs among 6, 10% among 12 and 8% among 20. Each [further attester](allies-attest-wrong-tiles.md) gets the carry too.
Eight real peers with 10M floats kept 5.2 bytes a float in bundles, so memory and disk now allow 6 for them and not 3.

**Taken back once.** `test_every_owner_that_serves_no_inputs_loses_its_tile_if_no_attester_serves_them` failed with 68888d7, since one of its four hoarders was not suspended in 40 steps. The carry had only shifted the draws.
Both auditors that missed that hoarder's inputs early had their one challenge open already, against its allies. It then owned no tile from height 9 to 32, and its challenge at height 36 ran out after the last step, which punishes nobody.
The test now counts only the steps in which an owner has a tile or faces a challenge.

**Rounds of 2 bits** kept a coarse carry for longer, because of memory. On three columns an owner gained 0.28 of an input's deviation in each tile. With carries of 3, 4, 5, 6 and 8 bits it gains 0.47, 0.17, 0.08, 0.04 and 0.009, so no narrower one will do.

The memory went to old bundles, each with its carry, which an owner kept for four blocks in case of a challenge. They are on its disk too, and a small run of rounds has no audits. So it now lets them go at the commit.
These are bytes for each float, in three alternating runs of `benchmarks/peer_memory.py --peers 8 --floats 10e6 --steps 12 --no-faults` on a busy machine:

| | Memory, median peer | Busiest peer | Disk |
|---|---|---|---|
| 2 bits (44d9136) | 8.2 | 8.2, 8.2, 8.3 | 25.5 |
| 8 bits | 11.1 | 12.6, 12.2, 12.6 | 28.0 |
| 8 bits, and old bundles only on disk | 8.3 to 8.6 | 9.4, 9.6, 10.1 | 27.9 |

Both stay under the forecast of 12.9 and 30.5. At 1.3B parameters, the busiest member of such a small swarm would need up to 2.4 GB more memory, and each 3 GB more disk. Attesters keep their own carry, so a calm step uploads no more. The shift of a whole run of rounds is unmeasured.

**At 100 peers** (Z6) the total still grew. `journal/steering_sources.py` splits it by cause, in deviations of one gradient. Each row is one run with all tactics, and the bits are those of inputs, tiles and slices.

| Peers | Bits | Steps | Total | Unused slices | Displaced | Chosen draws | Rounding and clipping |
|---|---|---|---|---|---|---|---|
| 100 | 4, 4, 4 | 250 | 5.7 | 1.8 | 0.3 | 1.8 | 1.9 |
| 100 | 4, 8, 8 | 250 | 4.3 | 1.7 | 0.4 | 1.5 | 0.7 |
| 20 | 4, 4, 4 | 1,000 | 3.0 | 2.7 | -1.4 | 1.1 | 0.5 |
| 20 | 4, 8, 8 | 1,000 | 4.9 | 2.8 | 1.2 | 1.3 | -0.4 |

In the first two rows the last column also has the inputs' own rounding. At 20 peers the chosen draws had ended by step 350, and displaced slices wandered both ways.
A simulated step of 100 peers took about 4 s, so the long runs are of `journal/steering_model.py`. That has the real grids, debts and codec, but no messages, clipping or choice of draws.

| 100 peers, after steps | 250 | 2,000 | 4,000 |
|---|---|---|---|
| Unused slices | 2.6 | 3.4 | 3.7 |
| Rounding with 4, 4, 4 bits | 0.85 | 7.4 | 14.0 |
| Rounding with 4, 8, 8 bits | 0.06 | 0.39 | 0.77 |

So waivers do level off, although we had suspected them. Rounding does not: a carry is itself rounded, and each layout's end drops all carries.

**Second fix.** Single steps default to 8 bits for tiles and slices in every task. Only the larger built-in ones had 4.

**Its cost.** For those, tiles, slices and stored aggregates take nearly twice the bytes. The effect on speed is unmeasured.

**In format 6 this remained.** Rounding still gains 0.0002 a step, where it gained 0.0035. Earlier runs keep their bits, and built-in local rounds keep 2 or 4. `test_no_rounding_error_is_dropped_as_a_layout_ends` in `tests/protocol/test_carries.py` is a strict expected failure.

**What must remain.** A member knows its value before anybody else, and a step must go on without a member that has crashed. So an attacker can always choose between a step with its value and one without. Counting the value later restores the sum but not the path, since the steps in between used other parameters. Only waiting for every member would remove that choice, and then one silent member would stop the run. This argues that some shift remains, and not that today's is the least.

**Tests.** `test_by_default_a_rounding_error_that_attackers_can_choose_and_drop_is_small` fails without the second fix. `test_an_owner_gains_little_from_what_the_rounding_of_its_carry_loses` in `tests/lab/test_steering.py` failed on three columns, where an owner gained 20 times as much as on six. `test_a_link_has_room_for_the_fullest_tile_and_its_carry` is in `tests/protocol/test_carries.py`.

**Since then,** `test_every_owner_that_serves_no_inputs_loses_its_tile_if_no_attester_serves_them` has gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".

**Answered by format 7.** A step holds whole updates over a fixed divisor, and unused batches come back, so choices among true values level off. Three of 20 attackers who vetoed 879 updates in 640 steps, with the bench switched off, had moved the sum by 0.05, 0.28, 0.37 and 0.29 after each quarter.
Under Muon that was 0.0008 ± 0.0007 a step. `test_the_pull_of_vetoes_levels_off_even_without_the_bench` in `tests/lab/test_steering.py` shows it, and the next test shows that the same vetoes steer if batches are dropped. Choices among rounding errors [remain](trainers-rounding-is-a-choice.md).
