# Without `--stay`, the monthly cap and `pause` ended with the last step

**Found by** an independent test of admission (S9).

**How it showed.** A finished peer waited for an absent member. Meanwhile it sent watchers over three times its monthly cap, and ignored `pause`.

**Cause.** [The earlier fix](stay-ignores-limits.md) looked for breaks after the last step only under `--stay`.

**Fix.** Every finished peer looks for them. One without `--stay` exits when a break is due.

**Cost.** A latecomer may lose a source of the final model. The cap is read once a second, so a quick link passes it by a second's upload: 132 MB for 100 over loopback.

**Test.** `test_a_peer_that_waits_for_an_absent_member_after_the_last_step_stops_for_a_break` in tests/cli/test_breaks.py.
