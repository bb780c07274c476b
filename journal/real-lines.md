# Real lines: what TCP costs that emulated links hide

## The problem

Emulated links know their rate and lose nothing. `wide_area.py shaped` instead puts each peer behind a router in a network namespace,
with a token bucket, 200 ms of buffer, round trips of 100 to 200 ms and 0.1% loss. A step that took 2.5 s emulated took 8.4 s there.

Figures are gradients a second, for 12 peers with 2M floats on 6 to 30 Mbit/s. Each is one run of 10 to 16 steps on a busy machine, and
repeats differ by about 15%.

| Congestion control | Left alone | Paced at 93% of the true rate | Paced by the gauge |
|---|---|---|---|
| emulated links | | 4.1 in turns, 4.5 in order | |
| BBR | 2.2 to 2.5 | 3.4, 4.0 | 3.3 |
| CUBIC | 1.2 | 1.4 | 1.3 |
| CUBIC, no slow start after idle | 1.9 | | |
| CUBIC, no loss | 2.5 | | |

## Congestion control

CUBIC costs the most. Each link is idle for most of a step and so starts from ten packets again, and at this loss one flow gets about
3 Mbit/s. A program cannot turn the restart off for its own sockets, and keepalives would not help, since the window also decays while it is unused.
BBR has neither fault, so distant links ask for it. Most systems allow that only to root, and `join` then prints the command that lifts this.

Making BBR start afresh for each burst gained nothing (7.9 against 8.1 at 40 peers). Several connections for each pair should help
CUBIC, but multiply sockets and punches, and were not built. That is the largest gain left for volunteers who cannot change a setting.

## Order needs a rate

The kernel shares the uplink evenly among sockets, so every blob arrives last and the router's buffer delays votes. Blobs can go in order
only if the queue is in the process, which takes knowing the rate. Their expiry already gave that order: inputs, tiles, slices, the next step.

The gauge reads each busy link's round trip and delivered bytes from `TCP_INFO`. It goes by the least queue among them, so that one slow
or lying receiver shows none, and never falls far under what has been delivered.

| Estimate of the rate | Result |
|---|---|
| The highest sample of 30 s | 2.8. Acknowledgements bunch as the far side's queue drains, and a line of 16 Mbit/s read as 31 |
| The 96th percentile | 2.9 |
| The 90th percentile | 3.3, against 3.4 with the true rate in the same run |

At first one tick with a queue started the pacing, and it never ended. With 1,000 real peers on fast links, busy processors passed for
queues, and steps took 11.0 s against 9.5 without the gauge. Now a queue must stand for four ticks, and pacing ends after 60 without one.
The 12 peers kept their gain (3.3 against 3.4).

After the tiles had been reworked, the gauge by itself took 12 peers from 2.9 to 3.4, and 40 peers from 3.4 to 4.2. It adds about a quarter to the
processor time on such lines, since pieces are small.

## What is left

Each row is one run of `wide_area.py shaped home` with 2M floats, on a busy 32-core machine.

| Peers | Mbit/s | TCP | Median step | Uplinks busy | Commit |
|---|---|---|---|---|---|
| 12 | 6 to 30 | emulated | 2.1 s | 64% | 40cd934 |
| 12 | 6 to 30 | BBR | 3.2 s | 43% | 40cd934 |
| 12 | 6 to 30 | CUBIC | 7.5 s | 20% | 40cd934 |
| 40 | 4 to 20 | BBR | 8.4 s | 37% | 996f9f1 |
| 100 | 3 to 15 | BBR | 11.7 s | 32% | 996f9f1 |

The aim was uplinks that are 85% busy. They are 32 to 43% busy with BBR, and 20% with CUBIC. Even emulated and simulated links reach only 64 to 67%, because
a step's stages wait for each other and for their slowest peers. Each real stage adds slow starts and a round trip for each loss.

We first blamed TCP for 12 s steps at 40 peers, but round trips of 1.4 s without a dropped packet showed that the one process that carried
the lab's packets had fallen behind. With one for every six houses the step took 8.4 s.
