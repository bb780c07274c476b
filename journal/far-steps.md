# Steps where processors set the pace

**Status: current.** This is the cost of [late lines](late-lines.md) in `far` and `far-attacked`, and what was done about it.

## A question for 32 machines

The simulator takes 20 s for a calm step of 200 peers, and 100 s for a step of 100 under the flooding attacks. One machine cannot hold 1,000 real peers.
So what does `far-attacked` make on real peers, and is the simulator's critical path the real one? The case is defined on 128 cores, so no smaller cluster answers that.
