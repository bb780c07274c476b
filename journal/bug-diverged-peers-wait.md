# When a run diverges, some peers never stop and never learn why

**Found by** an independent test of the operator's tools (P18).

**How it showed.** One or two of four peers still waited a minute after the first had stopped, and said that training would resume.

**Cause.** Each peer counts 32 steps from its own first bad measurement. Once a third have stopped, the others never reach their step.

**Fix.** A peer whose swarm has been paused for 20 s measures the loss again. It gives up with the same message if that has blown up, and it has seen no good loss in the last 16 steps.

A common step at which to stop was the first idea. But peers measure at different steps and round differently, so any such step has a boundary on whose two sides they can fall.

**Cost.** A peer that is cut off for 20 s during a long spike stops, and must be started again. One that does not evaluate still only waits.

**Test.** `tests/node/test_giving_up.py`.
