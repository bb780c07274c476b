# Speeds of earlier versions

**Status: superseded** by [today's results](../docs/results.md#speed). Up to 0.2.0, single steps were checked only by samples.

## Version 0.5.0 against 0.4.0

These cases ran on an idle AMD EPYC with 32 cores. Releases 0.5.0 and 0.4.0 took turns, three times each. A step of 0.4.0 holds only the honest peers' batches.

| Case | Release | Goodput | Median step, s | p99, s | Aim | Limit |
|---|---|---|---|---|---|--:|
| 100 peers, 10M floats, home links, attacked | 0.5.0 | **13.5, 13.2, 13.9** | 5.2 to 5.6 | 15 to 17 | 20, p99 8 s | 42 |
| | 0.4.0 | 10.5, 10.1, 10.2 | 7.8 to 7.9 | 9 to 12 |
| 400 peers, 1M floats, home links, attacked | 0.5.0 | **25.2, 25.0, 24.8** | 14 to 15 | 22 to 25 | 50, p99 15 s | 163 |
| | 0.4.0 | 10.0, 10.9, 14.1 | 20 to 38 | 39 to 54 |
| 128 honest peers, 10M floats, loopback | 0.5.0 | **32.4, 29.1, 33.0** | | | 70 | 58 |
| | 0.4.0 | 23.3, 21.2, 26.6 |

In later runs of the first case, also in turns, the first fixes of 0.6.0 gave 12.2, 11.4 and 11.9 batches a second, and 0.5.0 gave 12.4, 14.1 and 11.3. The journal says [what those fixes cost](cost-of-the-fixes.md).

**All three miss their aims.** Among 100 peers, the slowest steps are also slower than in 0.4.0. When an attack begins, two or three steps wait for the deadline of the crews that hold an attacker. In the other two cases the shared processors set the pace.
The case `uneven` has 150 peers whose uplinks and speeds differ widely. In one run, on an earlier commit, it made 6.8 batches a second against a limit of 44, with 58% of the honest members at work. The journal explains [each miss](missed-aims.md).

```sh
python benchmarks/wide_area.py run home-attacked
python benchmarks/wide_area.py run collective --peers 400 --floats 1000000 --day-seconds 0 --steps 8
python benchmarks/processor.py --peers 128 --floats 10000000 --steps 8
python benchmarks/wide_area.py run uneven --steps 10
```

## Version 0.4.0 in the making

In turns with 0.3.0 on `home-attacked`, with 16 steps and seed 51, afec9cfe made 10.22, 10.23 and 9.58 gradients a second against 11.54, 11.66 and 10.90.

## Version 0.3.0 against 0.2.0

`home-attacked` on an idle machine of 32 cores, with seed 51. The two versions took turns, for three runs of 60 steps each.

| Code | Goodput | Median step, s | p99, s |
|---|---|---|---|
| 7c9680b8, where few train | 13.42, 13.78, 13.53 | 5.6 to 5.8 | 9.0, 8.7, 9.4 |
| 0.2.0 | 10.69, 10.81, 10.46 | 6.9 to 7.3 | 17.4, 11.3, 12.9 |

That took 2.1 times the processor time of 0.2.0. [Runs of 20 steps](direct.md#real-peers) show a lower p99, and the simulator makes more, mostly because it gives each peer four cores.
With 128 calm peers, 0.3.0 made 25.4 to 30.3 gradients a second, and 0.2.0 made 40 to 43.

## Version 0.2.0 against 0.1.0

Calm peers on one machine with 32 AMD EPYC cores. The two versions took turns, three times each, and a cell is the range. Other work shared the host, so compare the rows rather than read them alone.

| Case | Code | Goodput | Median step, s | A peer's upload in a step, MB |
|---|---|---|---|---|
| 8 peers, 10M floats, 20 steps | 0.2.0 at 3ce1cfa, since squashed into 44d9136 | 8.4 to 10.4 | 0.79 to 0.93 | 22 to 23 |
| | 0.1.0 at dad6e3a | 13.5 to 16.0 | 0.49 to 0.58 | 20 |
| 24 peers, 1M floats, 40 steps | 0.2.0 | 50 to 67 | 0.34 to 0.48 | 3.5 |
| | 0.1.0 | 96 to 137 | 0.17 to 0.25 | 2.2 |

```sh
swarmgrad local --task synthetic --peers 8 --floats 10000000 --steps 20 --dir runs/speed    # then read report.json there
```

## Version 0.1.0 against the first release

Each peer is a process on AMD EPYC virtual machines, with the `synthetic` task and 10M floats unless a row says otherwise. The *release* is the first one, a9ad0b6, and 3977592 is of version 0.1.0.
The two took turns on the same machines, unless a row says *earlier*. A cell is the range over the seeds, and [the journal](wide-area.md#every-run-of-3977592) has each run. None broke a promise.

### Home links

100 peers share 24 cores. Their uplinks of 20 to 100 Mbit/s, round trips of 100 to 200 ms and NAT are emulated, and a third of the pairs behind NAT cannot punch.
The links would allow 40 to 50 gradients a second. Each row has three seeds of 20 steps. From step 4 on, the attackers take duties and drop them.

| Case | Code | Goodput | Median step, s | p99, s | Longest, s | Honest work used |
|---|---|---|---|---|---|---|
| `home-attacked`: 85% of the honest behind NAT, 15 attackers | 3977592 | **8.4 to 9.7** | 7.0 to 9.0 | 13 to 18 | 20 | 90% |
| | release, earlier | 0.17 to 0.59 | 42 to 363 | 519 to 949 | 967 | 71 to 87% |
| `home-nat`: no attackers | 3977592 | 14.4 to 16.2 | 5.5 to 6.1 | 8 to 12 | 13 | 94 to 95% |
| | release, earlier | 2.0 to 3.8 | 25 to 45 | 34 to 48 | 49 | 91 to 96% |
| `home`: all dialable | 3977592 | 19.5 to 21.7 | 4.3 to 4.8 | 5.1 to 6.2 | 6.3 | 94% |
| | release | 11.0 to 12.5 | 7.2 to 8.4 | 8.6 to 9.7 | 9.8 | 90 to 91% |

Under attack the release was stopped after 25 minutes, at steps 12, 4 and 5. The worst run of 3977592 is 14 times its best, and the aim was 6. In `home-nat` it was
stopped after 11 to 19 steps. With all dialable the gain is 1.6 to 1.8 times, and the aim was 3.

```sh
python benchmarks/wide_area.py run home-attacked --seeds 3     # on one machine. Several take `scenario` and swarm.py
```

### 1,000 peers and more

The peers share 128 cores on 32 machines, at four sites 80 ms apart, and the processors set the pace. In `far`, gradients take 1.5 to 2.5 s. `far-attacked` adds 150 attackers
of every kind that each version has. Of the honest, 10% are ten times slower, 5% are killed and restarted, and 2% freeze together. *CPU* is seconds for a peer and step, without its gradient.

| Case | Code | Runs x steps | Goodput | Median step, s | p99, s | Longest, s | Honest work used | CPU |
|---|---|---|---|---|---|---|---|---|
| `far-attacked` | 3977592 | 3 x 20 | 57 to 68 | 10.0 to 10.7 | 18 to 29 | 30 | 84 to 85% | 0.53 to 0.63 |
| | release | 3 x 20 | 56 to 67 | 9.2 to 9.6 | 28 to 45 | 46 | 86 to 87% | 0.46 to 0.57 |
| `far` | 70c8c36 | 1 x 12 | 146 | 6.4 | 7.2 | 7.2 | 97% | 0.31 |
| 1M floats, instant gradients | b8e0847 | 2 x 20 | 343 to 389 | 2.4 to 2.8 | 4.2 to 4.4 | 4.4 | 96 to 97% | 0.15 to 0.17 |
| | release, earlier | 1 x 20 | 417 | 2.3 | 3.3 | 3.4 | 99% | 0.11 |
| 1,800 peers x 4M floats, instant gradients | 4817ba2 | 1 x 8 | 185 | 7.3 | 18 | 18 | 94% | 0.33 |

The aims were four times the release's goodput under attack, where the two are level, and half of its CPU at 1M floats. Under attack a punctual peer kept about 65% of its calm rate on 70c8c36, and the aim was 90%.

### One machine

128 peers share 32 cores with AVX2. Commit aedc14b took three turns of 20 steps with the release, and is **13% slower**. On another machine it took three with the first working version,
and is 6.7 times as fast. The aim was 1.5 times `all_reduce`, which has no protection, disk or optimizer. [The journal](processor-time.md) says where the time goes.

| Code | Goodput | Median step, s | CPU |
|---|---|---|---|
| aedc14b | 88 to 91 | 1.35 to 1.42 | 0.29 to 0.30 |
| release | 103 to 111 | 1.14 to 1.23 | 0.21 to 0.23 |
| gloo's `all_reduce`, 3 steps | 149 to 159 | 0.81 to 0.85 | 0.17 to 0.18 |
| aedc14b, on the other machine | 94 to 101 | 1.24 to 1.29 | 0.26 to 0.28 |
| the first working version, 26b212b, there | 14.5 to 15.2 | 8.3 to 8.8 | 1.9 to 2.0 |

```sh
swarmgrad local --task synthetic --peers 128 --floats 10000000 --steps 20
python journal/reference.py --method all_reduce --peers 128 --floats 10000000 --steps 3
```
