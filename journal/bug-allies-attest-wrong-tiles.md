# Wrong tiles that an ally attests stay in the model

**Found by** the project's own records (K17), in [independent-check.md](independent-check.md).

**How it showed.** Four allies got 14 wrong tiles committed.

**Cause.** One attestation is enough in single steps, and audits come afterwards.

**Fixed in part.** An owner that hides its inputs used to go on for good. It now [ends at the first challenge](bug-hoarders-challenged-less.md). An attester is [tried even if the owner is banned first](bug-liars-free-for-long.md).
So each attacker's wrong tiles end with the first one that is audited.

**Open.** Those before it still count, within the radius. We tried a line of attesters for every tile, which is one condition in `rules/attesters.py`, and the test passes with it.
But each attester needs the whole bundle. With 10M floats and uplinks of 20 Mbit/s, a simulated step took 23 s in place of 15.5 s at 20 peers, and 53 s in place of 16.5 s at 40.
The same attackers' wrong gradients would also still count until an audit finds them. Local rounds have neither gap.

**A second attempt,** on 1baa3f4, was not merged. It closes the gap, but three seeded tests fail with it, and the round ended before they could be mended.

- Every tile got a line, by dropping the condition in `Attesters`. `Standard` gives the shortest line that keeps the odds of a wrong tile under 1% for the whole run.
  For 1,000 steps that is 1 attester up to 13 members, 3 at 20, 6 at 40, 7 at 100 and 9 at 1,000.
- An owner asked its attesters in the order of the line, and no longer the quickest first, since each one that is passed over can make a line need more.
- `Grid.tile_auditors`, the doubtful tiles of `Cell` and `Gather`, and the write-off of a tile whose attesters are gone were deleted. The promise checker no longer excused any wrong tile.
- Passing the bundle along the line was not built. Nearly every member owns a tile, so each would still upload as many bundles on average.

These are medians of `benchmarks/wide_area.py simulate home --mbit 20 20 --steps 10 --peers N`, with one seed, on 4e5e47c and before the deletions. A longer run needs longer lines from 40 peers on.

| Peers | Step, one attester | Step, a line | Upload of a peer in a step |
|---|---|---|---|
| 20 | 13.9 s | 21.2 s | 27 MB, then 36 MB |
| 40 | 14.1 s | 34.4 s | 29 MB, then 56 MB |
| 100 | 10.9 s | 50.0 s | 23 MB, then 73 MB |

The test below passed. About two-thirds of `tests/protocol`, `tests/faults` and `tests/lab` ran, and none of `tests/promises`. No run showed a fork, an honest ban or a stall. These three pass without the change and fail with it:

| Test | What broke |
|---|---|
| `test_two_proposals_end_a_round_without_a_timeout` | One block took 1.68 times the usual, and the limit is 1.6. Its tiles were on time. The delay was in the prevotes of its second round, whose leader was hostile too. |
| `test_owners_keep_their_tiles_while_relays_lose_just_over_half_of_their_inputs` | An honest owner got a lapse. With seeds 1 to 6 that happens 4 times with the change, and 3 times without it, so the weakness is there already. |
| `test_voters_without_a_link_to_a_leader_that_has_left_do_not_wait_for_it` | The height whose leader had left did not reach its second round in 15 s. The cause was not found. |

The attacks `Hoard` and `BlindSpot` need one ally to be enough, so their tests must act as if allies had filled the line. Three tests of `Hoard` passed that way, and those of `BlindSpot` were not run.

**Test.** `test_a_wrong_tile_of_gradients_never_counts_although_an_ally_attests_it` in `tests/lab/test_attacks_on_audits.py` is expected to fail.
