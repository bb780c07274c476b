# Three hangs or exits were never explained

**Found by** the project's own records (K44), in [recovery.md](../recovery.md#hangs) and [outside-review.md](../outside-review.md#swarms-under-random-faults).

None left a log that names its cause, and none has come back. We read today's code against each. That cannot show which cause it was.

| What was seen | What today's code rules out | What it does not |
|---|---|---|
| A joiner hung after its admission | The first three causes in recovery.md. [Pruning that outruns it](newcomer-never-catches-up.md), within 32 MB. [A seat taken on a link that cannot keep up](seat-asked-for-too-early.md), which was that table's open row | A link that becomes too slow after the request. A task that never returns |
| An empty disk took 215 s, and twice got no block for 40 to 60 s | A page is served three times a minute, which fits those gaps. We know two ways to waste the three, and both are gone: asking while 256 blocks are unsaved, and [being charged for a dropped request](ledger-download-stalls.md) | Three answers for one page that are really lost. Other neighbours can then serve it |
| A peer left on a signal | [A signal to a task's forked worker](forked-workers-signal-the-peer.md) no longer reaches the peer | A signal from another program on the shared machine. The log now says which signal came, but not from whom |

**An attempt to bring them back.** On 9ba8e42a, four real peers trained 100,000 parameters with 0.15 GB of disk each, on a machine with more work than cores. Forty newcomers joined in turn, half of them behind NAT. Each was killed, lost all but its key, joined again and left.

| From the start until three steps had used its gradients | Median | Longest |
|---|---|---|
| A newcomer | 2.9 s | 6.6 s |
| An empty disk | 2.7 s | 7.9 s |

The run reached step 5,321, past the length of the one with the slow empty disk, and no peer left unasked. It had no attacker and no slow link. The three count as gone, although their causes remain unproved.

**Test.** Those that the linked files name, and `test_the_log_names_the_signal_on_which_a_peer_left`.
