# Under a flood, a long step took four times as long

**Found by** [an independent check](../independent-check.md), which ran every built-in attack with gradients of 100 s.

**How it showed.** Among 14 simulated peers, two ran `flood`. One step in five took 16 gradients' time in place of 4, until a redraw. No other attack gained from the beats.

**Reproduced** with `WatchedSwarm(14, hostile=[12, 13], attack="flood", gradient=100, options={"floats": 64})` and a heartbeat every 4 s. Five steps took 427, 418, 495, 1,584 and 426 s.

Later code took 3,228 s for one step with seed 3.

**Cause.** A forger is ignored, and so is as good as silent. In each of four slow steps that we traced, a layout had put both flooders into the committee of four, which then had no majority. The ledger marked them away, but no beat might regroup an exchange that was under way. Only timeouts led to the redraw, and each lasts for minutes in such a step.

**Fix.** Since abacde64, a committee that has lost its majority hurries the beats, as a quorum in danger does.

| | Before | After |
|---|---|---|
| The longest step with seed 3 | 3,228 s | 662 s |
| Runs with a step over 800 s, under a trickle of forgeries | 3 of 25 | 0 of 60: a median of 442 s, and at most 624 s |

**Test.** `test_two_flooders_in_a_committee_of_four_do_not_double_a_step` in `tests/faults/test_attacks_on_beats.py`.
