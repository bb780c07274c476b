# Peers that served a finished run ignored `invite --revoke`

**Found by** an independent test of admission (S7).

**How it showed.** Half a minute after its line was revoked, a new watcher fetched the whole ledger and the model from the organizer.

**Cause.** The peer read its register only until the last step. Guests were also judged by the ledger alone, and a finished run makes no block.

**Fix.** The register is read until the peer stops, and the organizer's peer refuses guests by it at once. That alone would leave the other members serving. So in a finished or stalled run they pass the organizer's signed withdrawal on, and refuse by it too. No rule of the ledger changes.

**Cost.** One small message on each link. A member keeps the withdrawal in memory, so after a restart it needs a neighbour who has it. One such statement names at most 128 invitations and 128 other keys.

**Test.** `test_a_line_that_is_revoked_after_the_last_step_reads_from_nobody` in tests/cli/test_revoking_after_the_end.py.
