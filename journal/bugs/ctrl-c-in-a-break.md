# Ctrl-C exited with 130 during a break

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with 0 while the peer trained, as SIGTERM did at any time.

**Cause.** A break had a handler only for SIGTERM.

**Fix.** It has one for both, unless SIGINT is ignored.

**Cost.** None.

**Test.** `test_ctrl_c_ends_a_break_cleanly` in tests/cli/test_stopping_around_breaks.py.
