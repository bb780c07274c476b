# Hostile relays cost honest owners their tiles

**Found by** the project's own records (K26), in [punching.md](../punching.md). A review of 0.3.0 lists what remained as Z22.

**How it showed.** At 600 peers, 29 honest owners got a lapse as an attack began.

**Cause.** An honest owner closes its tile once it has a third of its row and the rest are overdue, but its column complained of any tile with under half. When relays held up the inputs of members behind NAT, many honest tiles fell in between.
With 60 peers, 45 of them behind NAT and 9 that `lurk` from step 4, four seeds gave 23 honest lapses.

**First fix.** Where a column had enough for a step, and owners were not scarce, a third of the row was enough. The same seeds then gave 3 lapses, all in the attack's first step.
That only moved the threshold. Its test passed by its seed: three of eight seeds gave 7 or 8 lapses. Among 24 peers, where every other owner got one input of four, each of six seeds gave 12.

**The second cause.** An owner with too few inputs waited for more until half of its column's tiles had come. The column reported on just over a third, and complained of the rest at once.

**Fix.** A column that has enough for a step, but lacks over a third of its tiles, makes a last call: its owners send what they have, and it waits for that before it reports.
It then complains only of owners that have sent no tile. A thin tile looks the same whether its owner or a relay dropped the inputs, so no threshold can spare the one and catch the other.
Sixteen seeds gave no lapse.
At first the last call also waited for rows of one or two senders, where nothing can be held back, and each missing row counted against its owner. Among four peers with one slow uplink that gave a lapse in most blocks, and steps took two-thirds longer.

**Cost.** Where owners are not scarce, a hostile one can leave out all but one input of its row, as long as the column keeps enough for a step. What it leaves out stays due, and goes to another owner after a second miss.
A step takes longer by the last call while over a third of a column's tiles are missing, which silent owners can bring about until their lapse.

**In format 6 this remained.** The threat model states what is left. A column that has too little for a step must replace its owners, or hostile ones could stop the run. So must one whose owners are scarce, since most of those may be hostile.
It sees the same whether they or their relays failed, and likewise if an owner has got no input at all. A lapse costs a chore, and no vote, gradient or record. A tile that is late for two steps in a row can also still rest its owner for 24 blocks.
Blaming the relays by the senders' missing receipts was not tried. `test_owners_keep_their_tiles_while_relays_lose_too_much_of_a_column_for_a_step` in `tests/faults/test_fair_trials.py` is a strict expected failure.

**Test.** The first two tests named `test_owners_keep_their_tiles_while_relays_lose_...` in `tests/faults/test_fair_trials.py`. The one after them shows that silent owners still get a lapse.

**Answered by format 7.** There are no tiles or owners, and silence in the exchange costs nobody a miss. See `test_attacks_on_the_exchange_cost_time_but_no_step`.
