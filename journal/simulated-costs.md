# What the simulator charges for

The simulator gave a gradient its time, every other job a millisecond, and messages nothing but their delay. So it hid a second computation that cost real peers 40% of their goodput.
For 40 peers with a small vector on three cores it foretold steps of 0.04 s, where real ones took 0.90.

## The measurements

Real peers timed each job and each event by their thread's clock, on 9001c29, with 16 x 8M and 40 x 20,000 floats. `lab/simulator/costs.py` has the fitted figures, for one computation of each result.

| Work | Cost |
|---|---|
| Drawing, packing and hashing a synthetic gradient | 2 ns for a value |
| A tile, attesting one, a slice, the optimizer | 1.4, 1.4, 0.9 and 3.3 ns for a packed byte that it reads |
| A write | 1.2 ms, and 0.4 ns for a byte |
| A message, at each end | 45 us, and 0.85 ns for a byte of its blob |
| Handling it | 60 us, 75 for a signature, and 100 ns for a signed byte |
| A certificate, a proposal | 2 and 4 ms |

The gradient's figure was 3.2 and the tiles' were 2.2, as in the comparisons below. We scaled them by what [native roots and the checksum](processor-time.md#after-every-gradient-was-repeated) gained on real peers, and did not fit the rest again.

## The model

Machines of about four cores share them evenly among all running tasks. A peer handles one event at a time, and its effects leave once that is paid for, so a busy leader falls behind as a real one does.
Headers take their time on the uplink.

Two other ways were passed over. Timing the simulator's own work would not repeat, and its vectors are short. Counting the fake signatures would miss most, since simulated peers share their views and check each block once for all.

Fault tests keep free processors. They need many interleavings more than true times, and the charges take half as long again to simulate. `wide_area.py` has them on.

## Against real peers

| Swarm | Cores | CPU-s for a peer and step: real, simulated | Median step, s |
|---|---|---|---|
| 40 x 20,000, to which it was fitted | 3 | 0.054, 0.054 | 0.90, 0.74 |
| 24 x 4M, on 0ad366a | 3 | 0.147, 0.097 | 1.43, 0.79 |
| The same, with gradients and tiles measured again | 3 | 0.147, 0.119 | 1.43, 0.97 |
| 40 x 20,000 with late lines, gradients of 0.5 s and round trips of 40 ms | shared | 0.096 to 0.099, 0.072 | 3.05 to 3.24, 2.76 |

The first fit went stale at once, when Merkle roots doubled the cost of attesting. The last three rows ran on a machine with twice as many busy processes as cores.
So take a simulated time as up to a third too short where processors set the pace, and measure the figures again after a change to the arithmetic.
