# Wrong tiles that an ally attested stayed in the model

**Found by** the project's own records (K17), in [independent-check.md](../independent-check.md).

**How it showed.** Four allies got 14 wrong tiles committed.

**Cause.** One attestation was enough in single steps, and audits come afterwards.

**Earlier steps.** An owner that hides its inputs [ends at the first challenge](hoarders-challenged-less.md), and an attester is [tried even if the owner is banned first](liars-free-for-long.md).
Wrong tiles before the first audit still counted. A line for every tile was twice held back, first for its cost and then for three seeded tests that it broke.

**Fix.** Every tile has a line, as those of rounds had. `Standard` gives the shortest that keeps the odds of a wrong tile under 1% for the whole run.
For 1,000 steps that is 1 attester up to 13 members, 3 at 20, 6 at 40, 7 at 100 and 9 at 1,000. A majority of the committee always does, so a tile needs no more members than its slice.

- An owner asks in the order of the line, and no longer the quickest first, since each one that it passes over can make the line need more.
- `Grid.tile_auditors`, the doubtful tiles and the write-off of a tile whose attesters are gone were deleted. The promise checker excuses no wrong tile.
- The forecasts count the line's bundles (`node/setup/lines.py`), so `init` chooses rounds sooner. The run file names the expected peers for that. `join` demands the memory for so many, and shows that for the most that the run can admit. Attesters save nothing, so the disk is as before.
- Every attester keeps its bundle for the auditors. If only the front of the line did, an owner could pass those over and hide its inputs without any ally.
- Passing the bundle along the line was not built. Nearly every member owns a tile, so each would still upload as many bundles on average.

**A hole that the fix opened.** An owner waited three times as long as its lines usually took. Among 40 members most lines hold an attacker, so attackers that answered a little later at each height set that median, and a step grew from 0.37 s to 4.7 s in 40 heights.
Each attestation is now timed by itself, in rounds too.

**Cost.** These are medians of `benchmarks/wide_area.py simulate home --mbit 20 20 --steps 10 --peers N`, with one seed, on 4e5e47c and before the [wider carry](steering-by-choice.md). A longer run needs longer lines from 40 peers on.

| Peers | Step, one attester | Step, a line | Upload of a peer in a step |
|---|---|---|---|
| 20 | 13.9 s | 21.2 s | 27 MB, then 36 MB |
| 40 | 14.1 s | 34.4 s | 29 MB, then 56 MB |
| 100 | 10.9 s | 50.0 s | 23 MB, then 73 MB |

These have both changes, 1M floats, uplinks of 20 Mbit/s and one seed of 6 to 14 simulated steps. The bytes are of bundles in the busiest peer's memory, for each float.

| 40 peers | Step before | Step after | Bytes before and after |
|---|---|---|---|
| Calm | 1.9 s | 4.3 s | 9 and 14 |
| Six attest nothing | 2.1 s | 5.4 s | 11 and 20 |
| Six are silent | 2.2 s | 5.3 s | 9 and 17 |
| Six have a twentieth of the uplink | 2.5 s | 5.0 s | 10 and 16 |
| One is dialable, and 64% of the pairs can punch | 6.7 s | 10.3 s | 24 and 41 |
| One is dialable, and 25% can | 18 s | 37 s | |
| Two are dialable, and none can | 61 s | 101 s | |

No relay's quota was reached where one was dialable. But late honest owners lose their tiles more often there: 8 had a lapse with 25% of the pairs, against 2. The forecast is for a calm swarm, and those with few owners pass it, as they did before.

**The tests that broke.**

| Test | Cause | What changed |
|---|---|---|
| `test_owners_keep_their_tiles_while_relays_lose_just_over_half_of_their_inputs` | K26, which it had missed by luck | That is fixed |
| `test_no_round_is_given_up_while_tiles_are_on_their_way` | A leader in a quick column resigned by the median of its waits for a plan, although the other column had been slow for two steps | A leader's own grace now allows for its last such wait. Of 20 seeds, 2 still lose a round, and 1 did before lines |
| `test_two_proposals_end_a_round_without_a_timeout` | The second leader was hostile too, and gave a third of the voters only an invalid proposal. That costs a timeout, as its silence would | The limit holds where the second leader is honest, and every divided round must itself end in time |
| `test_voters_without_a_link_to_a_leader_that_has_left_do_not_wait_for_it` | It looked for a leader behind NAT in steps of 20 minutes. After one of those, nine voters were still computing, and had not begun the height | It finds the leader before the steps become slow |
| `test_every_liar_that_hides_its_inputs_is_suspended_and_never_hides_a_counted_tile_again` | `Hoard` asked an honest attester first, so its tiles were mostly late and never audited | The attack asks its allies first, as `BlindSpot` does |
| `test_owners_whose_uplinks_are_always_full_answer_their_challenges` | It needs a challenge, and with more attesters that hold the inputs, one seed had none | Its attesters keep nothing, which gave 5 to 10 challengers on each of four seeds |

`Hoard` and `BlindSpot` need one ally to be enough, so their tests act as if allies had filled the line. They now cover what is left for that case.

**What remains.** Without rounds, a wrong gradient inside a right tile still counts until an audit finds it. That is [a bug of its own](backdoor-in-single-steps.md).

**Tests.** `test_a_wrong_tile_of_gradients_never_counts_although_an_ally_attests_it` in `tests/lab/test_attacks_on_audits.py`, `tests/protocol/test_lines.py`, the broken build `one_attester` in `tests/promises`, and three about lines in `tests/cli/test_forecast.py`.

**What it costs on home links.** `wide_area.py run home-attacked --steps 13 --seed 41` was run in turns on an idle machine. Commit 5bb052e took 141 to 189 s, for a goodput of 7.3 to 8.3. Commit e2bf717 was stopped unfinished at 220 s all three times.
In one more run its first four steps took 31, 21, 23 and 63 s, against a median of about 9. Six simulated steps put the loss in 44d9136, which brought these lines: goodput fell from 6.83 to 1.65, and a peer's upload rose from 31 to 96 MB a step. It is 1.74 at e2bf717.
The lines stay, since a wrong tile that one ally attests [plants a trigger](../backdoor-cures.md#the-attack).

**Since then,** `test_every_liar_that_hides_its_inputs_is_suspended_and_never_hides_a_counted_tile_again`, `test_owners_whose_uplinks_are_always_full_answer_their_challenges` and `test_attacks_on_audits.py` have gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
