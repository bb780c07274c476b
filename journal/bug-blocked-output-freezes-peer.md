# A peer whose terminal stops taking output freezes, and ignores SIGTERM

**Found by** an independent test of the volunteer's client (N15).

**How it showed.** After Ctrl-S a swarm of two took no step in 20 s, and the peer was still there 30 s after SIGTERM.

**Cause.** The narrator writes on the event loop, which also runs the links and the signal handlers.

**Open.** No fix has been tried.

**Test.** `test_a_terminal_that_takes_no_output_holds_up_nothing` in `tests/node/test_limits.py` is expected to fail. It shows the blocking write, and starts no peer.
