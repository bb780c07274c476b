# Under a flood, a long step took four times as long

**Found by** [an independent check](../independent-check.md), which ran every built-in attack with gradients of 100 s.

**Open.** Among 14 simulated peers, two ran `flood`. One step in five took 16 gradients' time in place of 4, until a redraw. No other attack gained from the beats. The cause is not known.

**Reproduced** with `WatchedSwarm(14, hostile=[12, 13], attack="flood", gradient=100, options={"floats": 64})` and a heartbeat every 4 s. Five steps took 427, 418, 495, 1,584 and 426 s.

**Test.** It has none, since that simulation takes about two minutes.
