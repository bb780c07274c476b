# A fourth conviction raised an error, and stalled a successor (RV2)

**Found by** an independent review of the design.

**How it showed.** A machine with three convictions erred again in a successor. Honest peers logged `IndexError`, no certificate could enter, and `status` named honest peers as missing.

**Cause.** A successor ends the third suspension and keeps the count, which indexed a table of three. The error also left the leader's draft half changed.

**Fix.** Each further conviction is like the third. That holds at revision 1 too: release 0.5.0 can neither accept nor refuse such a block, so its peers must upgrade to follow, but the run no longer stalls. `rules/invariants.py` says what the rules take for granted, and is checked for each first state and each snapshot, and after each block in the tests. A leader's pool drops an entry that raises an unexpected error, and builds its draft again.

**Test.** `test_no_inherited_record_makes_a_rule_fail_under_attack`, `test_a_first_state_on_which_the_rules_would_fail_is_refused` and `tests/protocol/test_pool.py`.
