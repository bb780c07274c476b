# When a run diverges, some peers never stop and never learn why

**Found by** an independent test of the operator's tools (P18).

**How it showed.** One or two of four peers still waited a minute after the first had stopped, and said that training would resume.

**Cause.** Each peer counts 32 steps from its own first bad measurement. Once a third have stopped, the others never reach their step.

**Fix.** A peer whose swarm has been paused for 20 s measures the loss again. It gives up with the same message if the parameters are not finite, or if all of its own measurements over more than 16 steps have been blown up.

A common step at which to stop was the first idea. But peers measure at different steps and round differently, so any such step has a boundary on whose two sides they can fall.

**The first fix stopped healthy runs,** as an independent test of models found. It asked only that no good loss had been seen in 16 steps, which holds after any restart or gap between measurements. Peers that came up one by one during a short spike each declared the run diverged.

**Cost.** A peer that is cut off for 20 s after more than 16 steps of a spike stops. Started again, it goes on.

**Open.** A peer still only waits if it does not evaluate, or if the parameters are finite and it has measured too little of the blow-up, as after a restart (Z41). It could measure an earlier step from its folder, which was not tried.
`test_a_peer_that_restarts_in_a_long_divergence_gives_up_like_one_that_saw_it_all` in `tests/node/test_giving_up.py` is a strict expected failure.

**Test.** `tests/node/test_giving_up.py`.
