# When a run diverges, some peers never stop and never learn why

**Found by** an independent test of the operator's tools (P18).

**How it showed.** One or two of four peers still waited a minute after the first had stopped, and said that training would resume.

**Cause.** Each peer counts 32 steps from its own first bad measurement. Once a third have stopped, the others never reach their step.

**Fix.** A peer whose swarm has been paused for 20 s measures the loss again. It gives up with the same message if the parameters are not finite, or if all of its own measurements over more than 16 steps have been blown up.

A common step at which to stop was the first idea. But peers measure at different steps and round differently, so any such step has a boundary on whose two sides they can fall.

**The first fix stopped healthy runs,** as an independent test of models found. It asked only that no good loss had been seen in 16 steps, which holds after any restart or gap between measurements. Peers that came up one by one during a short spike each declared the run diverged.

**Cost.** A peer that is cut off for 20 s after more than 16 steps of a spike stops. Started again, it goes on.

**After a restart** a peer had measured too little of the blow-up, and waited for ever (Z41). It now replays the last 17 steps from its folder, and gives up if the loss was blown up in each. That takes a second model's memory, but only in a pause with a blown-up loss.

An ending in the ledger lost. It would end a run for good on a measurement that nobody can check, and a restart undoes a peer's own wrong verdict.

**Open.** A peer still only waits if it does not evaluate, or if it holds none of those steps, as just after a snapshot.

**Test.** `tests/node/test_giving_up.py`.
