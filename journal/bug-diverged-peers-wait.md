# When a run diverges, some peers never stop and never learn why

**Found by** an independent test of the operator's tools (P18).

**How it showed.** One or two of four peers still waited a minute after the first had stopped, and said that training would resume.

**Cause.** Each peer counts 32 steps from its own first bad measurement. Once a third have stopped, the others never reach their step.

**Open.** No fix has been tried.

**Test.** `test_peers_give_up_on_a_diverged_run_at_one_step` in `tests/node/test_giving_up.py` is expected to fail. It shows the cause, and starts no peers.
