# Repeating `--open-port` forgot the last port

**Found by** an independent test of the operator's tools.

**How it showed.** The only dialable member had a random port. It and its router lost power, and the same command got another port. The others dialled the old one, and the run halted.

**Cause.** The option cleared the saved address, from which the last port is taken.

**Fix.** It leaves the address alone.

**Cost.** None.

**Test.** `test_the_same_command_asks_for_the_same_port` in tests/cli/test_routers.py.
