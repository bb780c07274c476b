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
Waits alone double a step: 200 simulated peers, whose processors are free, take 3.3 s calm and 6.7 s attacked. We found no single cause, but [later several](attacked-steps.md). A tenth of the honest begin a height over a second late, after an audit or a trial, and each stage waits for some of them.

## Every run of 3977592

Each has 20 steps, on machines of four cores with AVX-512: 32 of them for `far-attacked`, and 6 for the others. The two codes ran a seed one after the other on the same machines.
In `far-attacked` the new code went first only with seed 0, and seed 1 had other machines than the rest. Its 80 ms lay between four sites, so its scenario was made with
`--delay-ms 0 0`. The release's scenarios have `--punch-odds 0`. Machines differ in speed, so compare within a seed.

| Case | Seed | Code | Goodput | Median step, s | p99, s | Longest, s | Honest work used | CPU-s | Upload, MB |
|---|---|---|---|---|---|---|---|---|---|
| `far-attacked` | 0 | 3977592 | 65.1 | 10.1 | 23.9 | 26.5 | 84.3% | 0.55 | 23.7 |
| `far-attacked` | 0 | a9ad0b6 | 67.2 | 9.6 | 30.1 | 34.1 | 87.4% | 0.48 | 23.0 |
| `far-attacked` | 1 | 3977592 | 57.0 | 10.7 | 28.7 | 30.4 | 84.9% | 0.63 | 27.5 |
| `far-attacked` | 1 | a9ad0b6 | 55.8 | 9.2 | 45.5 | 46.3 | 86.9% | 0.57 | 29.2 |
| `far-attacked` | 2 | 3977592 | 67.6 | 10.0 | 17.7 | 19.1 | 85.0% | 0.53 | 23.7 |
| `far-attacked` | 2 | a9ad0b6 | 66.7 | 9.5 | 27.9 | 30.2 | 86.1% | 0.46 | 22.0 |
| `home` | 0 | 3977592 | 21.7 | 4.3 | 5.1 | 5.2 | 93.9% | 0.37 | 21.9 |
| `home` | 0 | a9ad0b6 | 12.5 | 7.2 | 8.6 | 8.8 | 90.9% | 0.54 | 24.8 |
| `home` | 1 | 3977592 | 19.7 | 4.8 | 6.1 | 6.3 | 94.3% | 0.41 | 21.8 |
| `home` | 1 | a9ad0b6 | 11.0 | 8.4 | 9.7 | 9.8 | 90.8% | 0.60 | 24.7 |
| `home` | 2 | 3977592 | 19.5 | 4.7 | 6.2 | 6.3 | 93.6% | 0.40 | 21.8 |
| `home` | 2 | a9ad0b6 | 12.5 | 7.2 | 8.6 | 8.8 | 89.6% | 0.51 | 24.2 |
| `home-nat` | 0 | 3977592 | 14.4 | 6.1 | 12.4 | 13.1 | 95.1% | 0.47 | 23.9 |
| `home-nat` | 1 | 3977592 | 14.7 | 6.0 | 11.4 | 12.1 | 93.9% | 0.47 | 23.8 |
| `home-nat` | 2 | 3977592 | 16.2 | 5.5 | 8.3 | 8.4 | 94.4% | 0.49 | 23.9 |
| `home-attacked` | 0 | 3977592 | 9.7 | 7.0 | 18.2 | 19.8 | 90.0% | 0.47 | 25.9 |
| `home-attacked` | 1 | 3977592 | 8.4 | 9.0 | 13.8 | 14.2 | 89.6% | 0.55 | 27.3 |
| `home-attacked` | 2 | 3977592 | 9.7 | 7.3 | 12.5 | 12.6 | 90.2% | 0.51 | 25.5 |

At 1,000 peers the new code makes 0.97, 1.02 and 1.01 of the release's goodput. Its longest step is 22 to 37% shorter, its median step 5 to 17% longer, and it takes 10 to 15% more CPU.
Both had banned 49 to 54 of the 150 attackers by the end. Both went on making blocks without steps for one to three minutes after step 20, which goodput leaves out. We stopped the new code's
seed 2 half a minute into that time, so its promises were checked only until then.

The release was not timed again behind NAT. Three runs of `home-attacked` were begun, and given up for lack of time before the attack started. Its figures are the earlier ones above,
against which 70c8c36 had gained 16, 43 and 32 times over the steps that the release finished.

On one machine of 32 cores, 9a12f72 made 8.7, 9.1 and 10.5 a second in 14 steps of `home-attacked`. Its longest steps were 29, 14 and 14 s, so the table's 20 s is no bound.
