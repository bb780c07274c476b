# Hostile relays cost honest owners their tiles

**Found by** the project's own records (K26), in [punching.md](punching.md).

**How it showed.** At 600 peers, 29 honest owners got a lapse as an attack began.

**Cause.** An honest owner closes its tile once it has a third of its row and the rest are overdue, but its column complained of any tile with under half. When relays held up the inputs of members behind NAT, many honest tiles fell in between.
With 60 peers, 45 of them behind NAT and 9 that `lurk` from step 4, four seeds gave 23 honest lapses.

**Fix.** Where a column has enough for a step, and owners are not scarce, a third of the row is enough. The same seeds then gave 3, all in the attack's first step.

**Cost.** Hostile owners can leave out two-thirds of a row in place of half. What they leave out stays due.

**Open.** A column that has too little for a step must still replace its owners, and cannot know whether they or their relays failed. A lapse costs a chore, and no vote, gradient or record.
An owner with no more than a third of its row waits for the fallback, unless half of its column's tiles have come. If its column reports before that, it draws a complaint.
The test's rows of six get just a third, so it depends on its seed: one of four seeds gave lapses, and three of four once tiles waited for the disk.
On a recheck, seeds 3 and 5 gave 8 lapses each in three steps. Among 24 peers, where every other owner gets one input of four, each of six seeds gave 12.
No further fix has been tried. The likely one for a late tile is that an owner sends what it has before its column reports. A thin tile looks the same whether its owner or a relay dropped the inputs, so that part may have no fix.

**Test.** `test_owners_keep_their_tiles_while_relays_lose_just_over_half_of_their_inputs` in `tests/faults/test_fair_trials.py`.
`test_owners_keep_their_tiles_while_relays_lose_most_of_their_inputs` in `tests/faults/test_delays.py` is expected to fail. It loses more inputs, so that it does not depend on its seed.
