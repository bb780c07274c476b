# A peer exited with 0 although the run had ended worse than it began

**Found by** a test of `join --stay` that failed once.

**How it showed.** A run of 50 steps ended with five times its first loss. `join` should then exit with 2. It exited with 0 in three cases.

| Case | Format 6 | Format 7 at first | Now |
|---|---|---|---|
| `--steps` names the run's last step | 2 | 0 | 2 |
| A signal comes after the last loss is measured, but before the last block | 2, by reading the code | 0 | 2 |
| A signal comes before the last loss is measured | 0 | 0 | 2 |

**Cause.** In format 7 one more block follows the last step, to publish its hash. A peer judged the run only after that block, and `--steps` made it leave before.

**Fix.** `--steps` no longer makes a peer leave a run that is ending. A loss that was measured at the last step is judged whenever the peer stops.

A peer that knows that the run has ended, and is stopped before it has measured the last loss, says that this loss is unknown and exits with 2. The same command, run again, gives the verdict.

**Tests.** `tests/cli/test_last_evaluation.py`.
