# Rounding could suspend an honest peer in a task that is not exact

**Found by** the project's own records (K9), in [claims.md](../claims.md), and again by a run of the whole suite.

**How it showed.** Between machines that err by dozens of last bits, an honest auditor accused an honest peer, the jury disagreed, and the auditor was suspended. Which seeds of the test show it changes with every change to a run's course: 0, 3 and 5 at first, and 1 and 2 on d45548a. A hostile accuser could also pick a batch that the jury fails.

**Cause.** The close check is statistical, and one failure was an offence. Of 20,000 pairs of honest slices outside a swarm, two failed it. In one, the far nudges tipped several kinks, and no single jump was the set that rounding had tipped. In the other every far direction crossed a kink, so none widened the smooth allowance, and one value missed by a fifth.

**What failed.** With 48 far directions in place of 12, or 24 at twice the distance, two seeds of three passed. Allowing the sum of two jumps mended one. Each gives a liar more room in every step.

**Fix.** The check has a third finding, `NEAR`: the input fails the allowance, but fits within twice the widest move under any nudge. That takes no further gradient. A zero that no nudge moves must still be zero.

- An auditor lets the first near miss pass. For 32 steps it then spends half of its audits on that peer, and accuses it of any other.
- A jury's `NEAR` costs the accused nothing, unless it is the fourth gradient in 256 steps. Each gradient counts once.
- An accuser that called it gross loses only its right to accuse, and has no offence.

If one honest gradient in 10,000 is near and attackers find every one, a peer meets four with odds of 3e-10 a step. At one in 1,000 they are 3e-6. A kink that rounding tips and none of the 36 nudges does would still be an offence. We saw none.

**Cost.** A liar has three convicted near misses in 256 steps for free, and those that no auditor sees twice. By our sum that is up to a quarter of its steps in a large swarm, if it lies in short bursts. We did not run that attack. `whisper` with 95% of the wider room in every step, among seven peers, was suspended at step 13 and banned at step 74. Each such trial costs a juror 38 gradients, and waits in the queue of unsupported cases.

**Test.** `tests/faults/test_near_misses.py` tips kinks on purpose, so it does not depend on a run's course. Without the fix its honest peers are suspended. `tests/protocol/test_cases.py` has the ledger's rules. In `tests/tasks/test_wobble.py`, seed 0 passes as it was written. Seeds 1 and 2 still meet their misses, as `NEAR`, and none of seeds 0 to 7 has a suspect.

**Since then,** `test_near_misses.py` and `test_wobble.py` have gone with 130248cb, "Check every task by its roots, and delete the tolerance".
