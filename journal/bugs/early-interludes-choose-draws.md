# A hostile leader could pass its turn for nothing, and so choose draws

**Found by** an independent test of the [earlier hurry](quick-turnover-loses-the-quorum.md), in the simulator. No release had it.

**How it showed.** Among 14 peers, 11 of them behind NAT, two attackers proposed an early interlude whenever their beacon was odd. In 400 quick steps they passed 26 of 53 turns, all 27 of their steps had an even beacon, and they lost no turn. Before, each was barred after two tries.

**Cause.** A voter that lacks a link to some other grants any early interlude, since its leader may know of a death. The ledger counts only turns that end in a timeout.

**Fix.** Each voter counts the early beats of each leader. One that has over four more than twice those of a third of the voters gets them only when the quorum is at stake. The same attackers then passed 11 turns in all, and were barred.

**Cost.** An honest leader that is over the allowance by chance can lose a round of a hurry. A voter forgets its counts when it restarts.

**In format 6 this remained.** A beat that is due costs no turn either, as an independent test of this fix showed in the simulator. Where steps are slow, a leader holds its step back until then, and no timeout comes first. One attacker among seven so passed 14 of 37 turns at 18 s a step, and 23 of 48 at 69 s, and lost none. At 7 s a step it was barred after two. A pass gives it one more draw, whose value it does not know.
No fix was tried. Voters cannot refuse such a beat, since an honest leader may lack a report. A beat could leave the turn with its leader, which would change the ledger's rules.

**Test.** `test_a_leader_that_passes_its_turns_by_early_interludes_soon_loses_them` in `tests/protocol/test_forfeits.py`. `test_a_leader_that_lets_a_timely_beat_replace_its_step_loses_its_turn` there is expected to fail.

**Answered by format 7.** No leader makes a draw. A drawer can still withhold a seed, but each failed call spends its odds. See `test_a_drawer_cannot_come_back_to_a_seed_that_it_has_withheld`.
