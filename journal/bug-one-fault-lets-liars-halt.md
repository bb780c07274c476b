# Liars halt the run once one honest machine reports a fault

**Found by** the project's own check of its promises (K29, K30).

**How it showed.** With the full 15% banned or posing as unfit, one bad machine stopped all steps.

**Cause.** The halt begins at one more than can be hostile, and attackers supply all but that one.

**Open.** A later halt (aaa19a0) let steps go on with mostly hostile inputs, and was reverted. It needs a bound on the fewest inputs first.

**Test.** `test_one_unfit_machine_after_the_liars_bans_halts_nothing` in `tests/faults/test_halts.py` is expected to fail.
