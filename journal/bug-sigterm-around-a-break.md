# A SIGTERM as a break begins or ends kills the peer, or is lost

**Found by** independent tests of the core, twice.

**How it showed.** The peer ended with status -15 in place of 0.

**Cause.** A break replaces the process, in `cli/volunteer.py`, and for a while no handler of the peer's is in force.

**Open.** A real peer that sends itself the signal shows three such moments.

| Moment | What happens |
|---|---|
| From the close of the event loop to `execv` | The signal is lost, and the peer sits out its break. uvloop leaves its handler in place after the loop has closed |
| From `execv` to `_sit_out` | The peer is killed with -15 |
| While the store opens, if the break was over before `_sit_out` looked | The peer is killed with -15, since no handler was set |

The same signal after a break that the peer did sit out gives status 0. The peer has already gone through its leaving at all these moments, so a kill costs only the status.
A lost signal is worse: the peer stays until it gets another, and would take part again after the break.

No fix has been tried. The likely one is to set a handler that exits with 0 as soon as the loop ends, to block SIGTERM just before `execv`, which keeps the mask
and a pending signal, and to set that handler and unblock first thing in `join`. No rule of the ledger changes.

**Test.** `tests/cli/test_stopping_around_breaks.py`, expected to fail at those three moments.
