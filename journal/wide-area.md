# The wide-area benchmark

## The problem

The old headline was measured without delay, NAT or time for gradients. Three scripts each drew their own links, and none ran both in the simulator and on
real processes. So no figure could be checked against another.

## The choice

A case in `benchmarks/cases.py` is only a scenario file. The simulator, `swarmgrad local`, a run on many machines and the release all read the same one, and the simulator's
notes go through the same report as real logs. The simulator keeps 256 floats a column and sends each blob as slowly as at full size, so 20 steps of 100 peers take 15 s where
real processes take over 10 minutes of CPU and 35 GB.

The roofline is the gradient's time, plus the longest of three things: one gradient on the slowest uplink, two on the mean one, and 2.5 round trips.

## How far the simulator can be trusted

Goodput over three seeds, unless one figure is given.

| Case | Code | Simulated | Real |
|---|---|---|---|
| `home` | a9ad0b6 | 12.1 to 13.8 | 11.6 to 12.6 |
| `home-nat` | a9ad0b6 | 2.0 to 3.6 | 2.0 to 3.8 |
| `home-attacked` | a9ad0b6 | 0.43 to 0.65 | 0.17 to 0.59, in shorter runs |
| `small`, round trips a step | a9ad0b6 | 11.9 | 12.3 to 12.4 |
| `home` | 31e6da9 | 17.6 | 12.9, in 9 steps |
| `small`, round trips a step | 40cd934 simulated, 70c8c36 real | 5.3 | 6.7 to 7.6, on 24 cores |

It is close where links set the pace, and too hopeful as steps get shorter, since it charges nothing for the processor. At 1,000 peers it missed every
problem that mattered: [a storm of polls](processor-time.md#a-storm-of-polls), a leader that checks thousands of signatures, and speeds that were only noise.

## What bounds 1,000 peers under attack

Medians, in seconds from the start of a height, on 128 cores. The later code begins a height about a second before the last one commits.

| Code | Gradient | Inputs closed | Tiles held | Plan | Proposal | Commit | Heights without a step | Goodput |
|---|---|---|---|---|---|---|---|---|
| a9ad0b6, 16 steps | 1.8 | 2.8 | 4.7 | 5.8 | 6.5 | 7.6 | 10 | 54 |
| with the table reader, 16 steps | 1.8 | 2.9 | 5.5 | 6.6 | 7.5 | 9.1 | 10 | 44 |
| with duties by speed and fewer vetoes, 15 steps | 2.3 | 4.0 | 7.2 | 10.0 | 10.5 | 12.5 | 0 | 62 |
| 70c8c36, 30 steps | 2.2 | 4.0 | 6.5 | 8.2 | 8.6 | 10.7 | 1 | 73 |
| 70c8c36, calm | 2.1 | 3.1 | 4.8 | 5.8 | 5.9 | 7.1 | 0 | 146 |

Vetoes took about a third of the first two runs, and limiting them halved the longest step. But the waits grew by as much, and over 30 steps the release makes 71. With 7.8 peers to a core, 0.5 CPU-s is
3.9 s of each step, and little of it overlaps the gradient. Four times the release would need steps of 2.6 s, which these machines cannot give.

In the third run only 420 of 850 honest peers owned tiles, although all links were equal. The time of a 160 kB input measures round trips and scheduling more than the uplink. Ignoring the
speeds gave heights of 11.0 s against 11.5, and switching off the uplink's gauge as well gave 9.5. Each was one run of seven heights.

## What is left

The plan waits about 2 s for the slowest of 33 columns. The leader's prevote certificate took 0.5 to 4.6 s, and 7 s at 1,800 peers, before [votes were summed](vote-sums.md).
Waits alone double a step: 200 simulated peers, whose processors are free, take 3.3 s calm and 6.7 s attacked. We found no single cause, but [later several](attacked-steps.md). A tenth of the honest begin a height over a second late, after an audit or a trial, and each stage waits for some of them. The release was measured before the
new code and not in turns with it, and the far case has two seeds.
