# An honest owner that crashed was suspended

**Found by** a review of the known bugs (K8).

**How it showed.** An owner that is challenged after a crash loses its tiles for 16 blocks, and for twice as long each further time. It is never banned for that.

**Cause.** The crash takes the last copy of the tile's inputs, and nobody can tell that from an owner that hides a lie.

**Fix.** The inputs are now [on the owner's disk](crash-loses-a-tiles-inputs.md). That alone would not do, since a restart easily outlasts 16 blocks. So a challenge is adjourned if its owner casts no vote in its third or fourth term,
and begins again when the owner is back. Meanwhile the owner has no tiles, and the challenger may challenge others. Silence gains a liar nothing: it owns no tile until it answers or is suspended.
Examiners now accept only a bundle that gives the tile, since a liar could otherwise stay away until its tile was too old to accuse.

**Two faults of that fix,** both found by an independent test with lying members. An adjourned challenge stopped all pruning on every peer, since history was kept from the step of each open case.
A challenge needs no parameters, so it now keeps none. The case itself stays even when its owner leaves the roll, or a liar could leave and come back clean.
And each new beginning drew new examiners, so a liar could skip its votes again and again until two of its allies sat and dismissed the case. The same panels now sit again, and only those who no longer vote are replaced.
A liar can still put off its suspension without end. It owns no tile meanwhile, which is what the suspension would cost it, so that was left.
If steps pause, its case ends without a record, as every challenge does then, and its next suspension is not doubled. Attackers cannot bring about such a pause by themselves.

**Cost.** An adjourned case stays in the state until its owner is back or the run ends.

**Since then** [every tile has a line](../lines.md). Challenges and their tests are gone, and no rule suspends an owner for its lost inputs.

**A third fault,** from the same test. The signed tile left while its inputs were being written, and whoever had seen it could challenge it. An owner that was killed during that one write was suspended, although it had its whole disk.
A tile now leaves only after the write, which adds the disk's time to every step. A rule that only a counted tile may be challenged would have left the window open to a hostile attester.

The new timing failed two other tests, and both showed real faults. One was that of [hostile relays](hostile-relays-rest-owners.md). The other was `test_a_slow_machine_soon_contributes_a_shorter_round_that_counts_by_its_tokens`.
A member that had shrunk its batch stayed a suspect for its earlier misses, so owners waited for it hardly longer than its best habit, and ordinary jitter cost it inputs. The old timing failed so for two of ten seeds.
A change of size now clears the member's failures, and 24 seeds pass. An attacker gets that three times by shrinking, and then ever more rarely.

**Test.** `test_an_owner_that_is_killed_as_its_tile_leaves_is_not_suspended`, `test_an_owner_that_lost_its_inputs_in_a_crash_is_not_suspended`, `test_a_challenge_waits_for_an_owner_that_is_down` and `test_a_challenge_that_waits_for_its_owner_holds_up_no_pruning` in `tests/faults/test_fair_trials.py`, and the tests of an absent owner and its examiners in `tests/protocol/test_cases.py`.
