# Wrong tiles that an ally attests stay in the model

**Found by** the project's own records (K17), in [independent-check.md](independent-check.md).

**How it showed.** Four allies got 14 wrong tiles committed.

**Cause.** One attestation is enough in single steps, and audits come afterwards.

**Fixed in part.** An owner that hides its inputs used to go on for good. It now [ends at the first challenge](bug-hoarders-challenged-less.md). An attester is [tried even if the owner is banned first](bug-liars-free-for-long.md).
So each attacker's wrong tiles end with the first one that is audited.

**Open.** Those before it still count, within the radius. We tried a line of attesters for every tile, which is one condition in `rules/attesters.py`, and the test passes with it.
But each attester needs the whole bundle. With 10M floats and uplinks of 20 Mbit/s, a simulated step took 23 s in place of 15.5 s at 20 peers, and 53 s in place of 16.5 s at 40.
The same attackers' wrong gradients would also still count until an audit finds them. Local rounds have neither gap.

**Test.** `test_a_wrong_tile_of_gradients_never_counts_although_an_ally_attests_it` in `tests/lab/test_attacks_on_audits.py` is expected to fail.
