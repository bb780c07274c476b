# One proposal stopped the beats, and false plans renewed a wait

**Found by** an independent reading of [beats](../beats.md).

**How it showed.** A hostile leader proposed the true slices before their checks were done. With gradients of 300 s, 20 simulated members then made no block for 1,244 s, so no seat could change.
A slice that nobody has did the same. And where no plan could be made, a leader that sent a false one in every third block kept the redraw away for as long as we waited, which was 15 steps.

**Cause.** A voter whose own slices matched a proposal let the beats wait for it, for as long as the step's timeouts. And each new thing to wait for restarted the clock of the last.

**Fix.** A proposal holds up a beat only once its checks have been shown, and then for 40 s. The next leader makes the beat, and the one after proposes the step again. Its slices travel on meanwhile.
A wait that a plan or a proposal breaks off later goes on from where it was, so slices that never come still bring a redraw.

Honest leaders did it too, as a schedule with long steps showed. Each wanted a redraw or new owners, one needed voter had no reason for that yet, and 17 rounds passed in 100 s without a block.
So after any failed proposal, a leader whose last block is 40 s old proposes a plain interlude.

Shorter timeouts were weighed. But three of those bring a redraw, which the hostile could then have had in each step.

**Tests.** The first four in `tests/faults/test_attacks_on_beats.py`.
