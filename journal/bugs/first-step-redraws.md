# A few quick peers can make a run begin with a redraw

**Found by** the project's own records (K47), in [third-protocol-review.md](../third-protocol-review.md).

**How it showed.** Three of 20 simulated peers compute in 50 ms, and the rest in 60 s. With 6 of 40 seeds the run began with a redraw, and its first step took 199 to 225 s, against 69 to 118 s. With 10 s for the slow, none of 12 runs of 7 to 40 peers did. The review saw it in 20 of 24.

**Cause.** The quick owners' fallback closes their tiles after 7 s, with only their own inputs. The others time their own fallback by those tiles, and so close theirs at the first input. The column then has too few.

**Fix.** None of its own: gradients and checks now outlast a redraw, so it no longer costs time.

**What lost.** e8aa2803 timed the first fallback only by tiles that hold a quarter of the inputs. It ended the redraws, gained little, and doubled the worst case. Each row has 40 seeds.

| Swarm | Code | Redraws | First step: least, median, most |
|---|---|---|---|
| 14, with two quick owners in one column | kept | 40 | 195, 203, 212 s |
| | e8aa2803 | 0 | 122, 200, 451 s |
| 20, with any three quick | kept | 14 | 127, 195, 277 s |
| | e8aa2803 | 0 | 127, 185, 277 s |

Without any quick peer, the 14 took 205 to 213 s (three seeds).

**Test.** `test_a_few_quick_peers_do_not_delay_the_first_step` in `tests/faults/test_delays.py`.
