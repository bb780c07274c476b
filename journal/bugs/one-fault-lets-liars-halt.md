# Liars halt the run once one honest machine reports a fault

**Found by** the project's own check of its promises (K29, K30).

**How it showed.** With the full 15% banned or posing as unfit, one bad machine stopped all steps.

**Cause.** The halt begins at one more than can be hostile, and attackers supply all but that one.

**First attempt.** A later halt (aaa19a0) let steps go on with mostly hostile inputs, and was reverted.

**Fix.** The halt is gone from the ledger. Each of its jobs has its own rule:

- [A slice needs over twice as many inputs as can be hostile](hostile-majority-of-inputs.md), and [a flaky machine signs nothing](flaky-machine-signs.md).
- Machines that differ in the same way each time look like liars. Once more members are convicted than can be hostile, a wrong gradient costs a suspension, as in a task that is not exact, and an honest peer then stops computing.
- The unfit try no gradients, so with too many of them no liar could be convicted. Steps pause while they are more than a quorum can spare (`rules/membership/shortage`). That is at least one more than can be hostile, so attackers and one bad machine do not reach it. The pause ends as soon as enough have restarted.

A peer says why steps have stopped, and names the unfit, the accused and the missing. It does so at once if the ledger shows a shortage, after one failed attempt at a step if too few seem awake, and otherwise after three.

**Cost.** While that many stand convicted, a further liar is banned at its third offence and not its first. With the fewest seats, attackers at the full 15% and two bad machines can still pause a small run, as they could if those machines were off.

**Tests.** `tests/faults/test_halts.py`, and `test_once_more_are_convicted_than_can_be_hostile_the_rest_only_stop_computing` in `tests/faults/test_flaky.py`.

**Since then,** `test_once_more_are_convicted_than_can_be_hostile_the_rest_only_stop_computing` has gone with b6e6df90, "Compute all work once, mark a member before banning it, and fit rounds into one turn".
