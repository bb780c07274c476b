# A finished peer without its held-out data never exited

**Found by** an independent test of the fixes. It came with [the wait for the last evaluation](slow-evaluation-hides-the-verdict.md), and was never released.

**How it showed.** The only peer of a finished run had a damaged file of held-out tokens. `join` still ran after 200 s, where 0.3.0 exited with 0 after 125 s.

**Cause.** The peer waited for its evaluation, which waited for data that nobody had.

**Fix.** It stops waiting once its task has lacked a file for two minutes in which no data came. It then exits with 2 and says that the last loss is unknown, so a diverged run cannot pass for a success.

**Cost.** A finished peer also gives up if a single file takes it over two minutes.

**Test.** `tests/cli/test_last_evaluation.py`.
