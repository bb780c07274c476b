# A SIGTERM as a break begins or ends kills the peer, or is lost

**Found by** independent tests of the core, twice.

**How it showed.** The peer ended with status -15 in place of 0.

**Cause.** A break replaces the process, in `cli/volunteer.py`, and for a while no handler of the peer's is in force.

A real peer that sends itself the signal shows three such moments.

| Moment | What happens |
|---|---|
| From the close of the event loop to `execv` | The signal is lost, and the peer sits out its break. uvloop leaves its handler in place after the loop has closed |
| From `execv` to `_sit_out` | The peer is killed with -15 |
| While the store opens, if the break was over before `_sit_out` looked | The peer is killed with -15, since no handler was set |

The same signal after a break that the peer did sit out gives status 0. The peer has already gone through its leaving at all these moments, so a kill costs only the status.
A lost signal is worse: the peer stays until it gets another, and would take part again after the break.

**Fix.** `cli/signals.py`. Once the peer has left, SIGTERM, SIGINT and SIGHUP go into a pipe. They are blocked just before `execv`, and the new program sets its handler, raises what the pipe holds, and unblocks them.
The mask alone is not enough: the peer's other threads block nothing, so one of them takes the signal, and Python never gets to run the handler. Python's own C handler writes to the pipe from any thread.

**Test.** `tests/cli/test_stopping_around_breaks.py` failed at the three moments.

## The last instant

The full CI once lost the signal that the test sent from within `execv`. By reading, another thread had taken it, and was ended before its handler ran.

**Fix.** The handlers are removed before the signals are blocked. Until then the kernel prefers the main thread, which runs the handler before it goes on. After that no thread has anything to run: the kernel ends the process, or keeps the signal for the new program once the other threads are gone.
To block the signals in every thread would have kept the status too, but the programs that a task or `--then` starts would inherit that mask.

A small program with four idle threads was signalled within 0.3 ms of calling `execv`, on a busy machine. It lost 5 of 2,000 signals before the fix, and none of 2,000 after it, when 851 ended it by the signal.

**Cost.** In that instant the peer ends by the signal, and not with status 0. It has left by then. A container's first process is immune to such signals, so there a second one may be needed.

**Test.** `test_a_sigterm_that_another_thread_has_just_taken_ends_the_peer`, in which a handler that never returns stands in for a starved thread.
