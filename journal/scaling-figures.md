# What did very large runs cost before local rounds?

The step has changed since these figures were made, and [the results](../docs/results.md#larger-swarms-and-models) have today's. Each figure is marked as measured, simulated
or projected. They come from a 32-core AMD EPYC machine with AVX-512 and 125 GB, which other work kept busy,
and from commit `1826220` unless another is named. Trust the bytes and CPU seconds more than wall times.

## 1.3 billion floats, measured

```sh
swarmgrad local --task synthetic --floats 1300000000 --peers 2 --steps 4
```

| For each of 2 peers | |
|---|---|
| Step | 11.5, 11.1 and 9.7 s |
| CPU for a step, without the task | 14.6 s |
| Upload for a step | 1.02 GB |
| Memory, with the task's 5.2 GB gradient | 23.6 GB between steps, and 31.0 GB at the peak |
| `verify`, 4 steps | 27 CPU-s, 11.1 GB |
| `export`, a 5.2 GB file | 18 CPU-s, 11.1 GB |

A checkpoint of this size is 10.4 GB. Writing and loading one has not been timed on this code.

These limits follow from the formats, and no run has reached them:

| Limit | Cause |
|---|---|
| About 10 billion floats, or 5.5 billion on a grid of one column | a blob's length has 32 bits, and a tile's inputs travel as one blob |
| About 40,000 members | a block holds 1 MB, with a bitmap of contributors for each column |

## Thousands of peers, simulated

The simulator runs the real protocol on a short vector, and sends each blob as slowly as for 1.3 billion floats.
Uplinks are 20 to 100 Mbit/s, round trips 100 to 200 ms, and a gradient takes 30 s. Nobody attacks or fails.
Downlinks are unlimited, small messages never queue, and clipping and signatures take no time. Heartbeats come
every 20 s, not twice a second.

```sh
python benchmarks/large_simulation.py --peers 1800 --steps 3
python benchmarks/large_simulation.py --peers 10000 --steps 2
```

| Peers | 1,800 | 10,000 |
|---|---|---|
| Commit | `1826220` | `9a36fdc`. The 1,800 peers took the same steps on both |
| Grid | 40 x 44 | 96 x 104 |
| Steps, seconds | 696, 628, 586 | 759, 675 |
| Gradients used | 94%, 84%, 84% | 95%, 87% |
| Upload for the second step, mean and highest | 2.23 and 5.1 GB | 2.30 and 5.6 GB |
| Messages sent for the second step, mean | 412 | 581 |
| Links in the second step, median and highest | 84 and 84 | 198 and 200 |
| The simulator's own CPU and memory | 864 s, 1.9 GB | 2,637 s, 19.0 GB |

Every block held a step, all peers reached the same state hash, and nobody was banned or suspended.

## The cost model

It describes the protocol of a9ad0b6, and its scripts and recorded runs are in that commit.

```sh
python benchmarks/cost_model.py --errors     # the weights, and the error on every recorded run
python benchmarks/cost_runs.py               # measure those runs again, and refit
```

The *payload* is what the protocol must send for one peer and step. It is computed from the grid and the bits.
The weights are fitted to 17 real runs, with 8 to 400 peers and 0.1M to 10M floats.

| For one peer and step | Model |
|---|---|
| Upload | 1.01 x the payload + 307 bytes for each peer of the swarm |
| CPU, without the task | 26 ms + 7.0 ns a byte of payload - 1.4 ns a float + 0.89 ms for each row and column |
| Peak memory | 59 MB + 24.7 bytes a float, of which the task's gradient is 4 |
| Disk | the packed aggregate: 0.516 bytes a float at 4 bits |
| Step time | gradient + CPU + 13.5 one-way delays + 1.02 x the payload's time on the link at the 10th percentile |

The payload grows with the floats, so the fit cannot tell their CPU weights apart. Only their sum means anything: about 10 ns a float at
the default bits. Another kind of machine needs a factor on the CPU, which one small run on it gives. The errors on runs that the
model was not fitted to follow. A negative error means that the prediction was too low.

| Runs | Upload | CPU | Memory | Step time |
|---|---|---|---|---|
| 4 on loopback: 12 to 128 peers, 1M to 20M floats | -3 to +3% | -14 to +12% | -4 to +6% | |
| 5 on links of 2 to 100 Mbit/s: 12 to 100 peers | -6 to +5% | | -3 to +3% | -13 to +1% |
| 1,000 peers x 1M | 0% | -12% | -9% | |
| 1,000 peers x 10M on 61 machines, with a factor of 0.93 from 128 peers there | 0% | -6% | -11% | |
| 2 peers x 1.3B | +76% | -36% | +4% | |
| 1,800 and 10,000 peers x 1.3B, simulated | -5%, -5% | | | +8%, 0% |

The payload is not meant for a swarm of two, where it counts far more than is sent. Disk was right to within 1% wherever it was measured. The model assumes that each peer has a core, and that the
swarm waits for all but its slowest tenth. That holds only roughly: on the fitted runs, the step time is off by
-25 to +26%, and the CPU by -26 to +15%.

## A projection: 1,800 peers x 1.3 billion floats in 40 countries

Nobody has run this. The model is stretched to 4.5 times the peers and 130 times the floats of its fit.

```sh
python benchmarks/cost_model.py --gradient-seconds 30 --delay-ms 50 150 --mbit 20 100
```

| For each peer | The model | Allowing for its worst errors |
|---|---|---|
| Step, at 20 to 100 Mbit/s | 11 minutes | 9 to 15 minutes |
| Step, at 100 to 500 Mbit/s | 3 minutes | up to 3.7 minutes |
| Step, at 1 Gbit/s | 62 s | up to 83 s |
| Upload for a step | 2.15 GB, or 1.66 bytes a parameter | 2.3 GB, and about 5 GB for the busiest |
| CPU for a step, without the task | 13 s | 21 s |
| Memory, without activations | 32 GB | 36 GB |
| Disk | 106 GB kept, and 0.67 GB of aggregates written for a step | |

The assumptions:

- The 40 countries appear only as round trips of 100 to 300 ms. They cost under 2 s of a step.
- Links are as fast down as up, evenly spread over the range, and lose no packets.
- A gradient takes 30 s on the volunteer's accelerator. Add any difference to the step.
- Every peer can be dialled. One behind NAT passes its owner's duties, three quarters of its upload, to others.
- No attacks, failures or newcomers. A newcomer downloads a 10.4 GB checkpoint, and the aggregates since.
- AdamW, and 1.65 bytes of upload a parameter. The default precision now sends 2.08, so add about a quarter to the time on the links.

On home links that is 100 to 150 steps a day, and 210 to 330 GB of upload. The links set the pace, so a batch
that takes ten times as long adds only 40% to the step. [Local steps](../docs/local-steps.md) use that idle time.

## Start-up, catch-up, `verify` and `export`, measured

```sh
python benchmarks/operations.py
```

CPU seconds in a swarm of four. Start-up is a restart 16 steps after a checkpoint, and catch-up is one with an
empty disk. Both run until the peer has applied a new step. `verify` and `export` include starting Python.

| Floats | Steps | Start-up | Catch-up | `verify` | `export` |
|---|---|---|---|---|---|
| 1M | 208 | 0.44 | 1.2 | 3.6 | 1.6 |
| 10M | 208 | 1.1 | 1.7 | 6.5 | 2.4 |
| Ten times the floats | | 2.4x | 1.4x | 1.8x | 1.5x |
| 10,000 | 1,008 | 0.31 | 3.3 | 7.3 | 1.5 |
| 10,000 | 10,000 | 1.4 | 40 | 69 | 4.2 |
| Ten times the ledger | | 4.6x | 12x | 9.5x | 2.8x |

None grows much faster than its job. Catch-up checks every block's certificates, at 3.3 to 4 ms a block, and `verify` checks
every signature. The longer run's start-up includes the indexes of 10,000 packs, and the beginning of the
[patrol](../docs/specification.md#recovery). Ten times the ledger added at most 15 MB of memory.
