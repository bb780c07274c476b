# An honest owner that crashes is suspended

**Found by** a review of the known bugs (K8).

**How it showed.** An owner that is challenged after a crash loses its tiles for 16 blocks, and for twice as long each further time. It is never banned for that.

**Cause.** The crash takes the last copy of the tile's inputs, and nobody can tell that from an owner that hides a lie.

**Fix.** The inputs are now [on the owner's disk](bug-crash-loses-a-tiles-inputs.md). That alone would not do, since a restart easily outlasts 16 blocks. So a challenge is adjourned if its owner casts no vote in its third or fourth term,
and begins again when the owner is back. Meanwhile the owner has no tiles, and the challenger may challenge others. Silence gains a liar nothing: it owns no tile until it answers or is suspended.
Examiners now accept only a bundle that gives the tile, since a liar could otherwise stay away until its tile was too old to accuse.

**Two faults of that fix,** both found by an independent test with lying members. An adjourned challenge stopped all pruning on every peer, since history was kept from the step of each open case.
A challenge needs no parameters, so it now keeps none. The case itself stays even when its owner leaves the roll, or a liar could leave and come back clean.
And each new beginning drew new examiners, so a liar could skip its votes again and again until two of its allies sat and dismissed the case. The same panels now sit again, and only those who no longer vote are replaced.
A liar can still put off its suspension without end, but owns no tile meanwhile.

**Cost.** An adjourned case stays in the state until its owner is back or the run ends.

**Left.** An owner that comes back without its disk is still suspended, if nobody else has the bundle. It signs, votes and answers exactly as one that hides a lie, so no rule can treat them differently. The threat model says so.

**Open,** as an independent test with lying members found. The signed tile leaves while its inputs are being written, and whoever has seen it can challenge it. An owner that is killed during that one write is suspended, although it has its whole disk.
Sending the tile only after the write, as an archive does, cures it: in `step/tiles.py`, run `_send` when `SaveBundle` ends, and drop `_saving`. That was tried, and the test below then passes. But it adds the disk's time to every step,
and the test of [hostile relays](bug-hostile-relays-rest-owners.md) then fails, over a fault that is still open. So does one case of `test_a_slow_machine_soon_contributes_a_shorter_round_that_counts_by_its_tokens`, which was not diagnosed. A rule that only a counted tile may be challenged was not tried. It would leave the window open to a hostile attester.
`test_an_owner_that_is_killed_as_its_tile_leaves_is_not_suspended` shows the bug, and is expected to fail.

**Test.** `test_an_owner_that_lost_its_inputs_in_a_crash_is_not_suspended`, `test_a_challenge_waits_for_an_owner_that_is_down` and `test_a_challenge_that_waits_for_its_owner_holds_up_no_pruning` in `tests/faults/test_fair_trials.py`, and the tests of an absent owner and its examiners in `tests/protocol/test_cases.py`.
