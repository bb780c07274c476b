# One changed bit of the state stopped a peer without a word

**Found by** changing one field of the state in the simulator, as bad memory might.

**How it showed.** Since blocks have seals, such a peer refuses every later block. It stayed 30 steps behind and logged nothing. If the change got into a snapshot, the store's checksum held and a restart was no cure. The peer then started from the wrong state, or said that its release could not read the ledger.

**Cause.** A peer checked each new state against its seal, but never one that it already had.

**Fix.** A snapshot is used only if its own block's seal names it, or that block is damaged. Otherwise the peer replays the ledger and writes a new one. A peer that finds a wrong seal in a certified block checks its own state against the last seal, and stops with an error if they differ.

**A change that fails an earlier check (Z41),** as in the voters' keys, still stalled the peer. It now checks its own state whenever it refuses a block. A liar can so make it hash its state, but only once a second.

**Test.** `test_a_peer_whose_state_changes_in_its_memory_stops_and_a_restart_mends_it` and `test_a_peer_stops_too_if_the_change_is_in_the_voters_keys` in `tests/protocol/test_seals.py`.
