# How should a thousand peers start on one machine?

`swarmgrad local` needs a process for each peer, and must leave none behind however it ends.

## Fresh interpreters or forks

Importing a peer's modules in a fresh interpreter took 0.34 s of CPU and 28 MB of private memory, or 1.8 s and
158 MB with torch (one run each, on a busy machine). For 1,000 peers that is 340 s of CPU and 28 GB before any
work, so that variant was not built.

Instead a nursery process imports once, calls `gc.freeze()` and forks. On 5 cores that it shared with another
1,000-peer run, founding took 8 s and all 1,000 peers had started after 28 s. That starved swarm did not commit
a step in the next 95 s, so the run says nothing about training at that size. One pass of the launcher over
1,000 idle logs takes 6 ms, and it makes three a second.

The launcher cannot fork the peers itself. It has run the task to calibrate it, so it may have thread pools,
which do not survive a fork. Libraries also read their environment at import, which is why each distinct `env`
in a scenario has its own nursery.

## Leaving nothing behind

A handler cannot clean up after SIGKILL, and a peer that watches a pipe cannot act while it is stopped. So the
nursery watches the pipe, in its own session, and sends SIGKILL when it closes. On Linux each peer also asks the
kernel to kill it when the nursery dies. There is no gentle shutdown: peers must survive a kill anyway, and this
way every run tests that.

## Ports

A port that was probed and released can go to another launcher before its peer listens, or while the peer is
down. Holding the TCP port would block the peer itself. The launcher holds the UDP port of the same number,
which other launchers respect and which the kernel frees when it dies.

## What is due

Dividing used gradients by computed ones would flatter a swarm whose slow peers never get to compute. The
report counts one full gradient as due from every seated, running honest peer, except an auditor that the
protocol excuses.
