# The results of format 6

This was the manual's page of results until crews replaced the old step. The benchmarks that it names are in commit 8c65cc67.

Every figure was measured with all protection on: that version's checks, encryption, fsync, the optimizer and the state hash. *Goodput* is honest gradients
committed per second, and the report defines the rest.

[Home links](#home-links), [one machine](#one-machine) and the runs of `turnover.py` were measured on 0.4.0, and the step has not changed since. The other figures down to [Sleep](#sleep) are of 0.3.0, except for [older figures](#older-figures). Unless they name a later version, all the rest are of 0.1.0 or earlier.
Earlier versions checked less, and up to 0.2.0 only by samples, so their figures overstate today's speed.

## Sooner than one core

Real peers with one thread each train on PyTorch's Python sources, with the settings that `init` chooses. Their uplinks of 20 to 100 Mbit/s and round trips of 100 to 200 ms are emulated.
The rival is a plain PyTorch loop on one such thread, with the best of [its runs](one-core.jsonl) of Muon and AdamW, and bfloat16 if that is quicker.

**Sixteen peers beat one core on the larger model, and not on the smaller.** Each row is one run on an idle 32-core machine without AVX-512's VNNI or bfloat16. Founding and starting add 15 to 60 s.

| Model | Peers | Held-out loss | Swarm, s | Foretold, s | One core, s | Times sooner | `init`'s worth, if calm | Aim |
|---|---|---|---|---|---|---|---|---|
| Llama of 4M | 16, calm | 2.583 | 732 | 629 | 983 | **1.34** | 1.06 | 2 |
| `text`, 0.4M | 16, calm | 1.142 | 403 | 336 | 387 | **0.96** | 1.15 | 2 |
| | 16, of which two drop their duties | 1.153 | 394 | 296 | 323 | **0.82** | | 1.5 |
| | 28, of which four do | 1.150 | 579 | 390 | 350 | **0.60** | | 2.5 |

The third row ran on b8196869, and the others on the protocol of 9ba8e42a. The model behind `init`'s worth was fitted on these races too.
The Llama has no figure under attack. Nor has a processor with VNNI, where exact gradients are about twice as fast. [The journal](worth.md#the-bound) says where the time goes.

```sh
python benchmarks/sooner.py runs/sooner --losses journal/one-core.jsonl text:16 text:16:2 text:28:4 llama:16 llama:16:2
```

## What the checks cost

Simulated goodput of 85% of the peers on 38dd7b6f, where everybody trains, a gradient takes about a second and links are quick. Each figure is 12 exact single steps of one seed, or 6 among 1,000.
With `--unchecked` nobody checks, and each author computes twice. [Real peers](#1000-peers) that share cores are slower.

| Peers | Computations of a calm gradient | Unchecked | Calm | 15% lie from step 2 |
|---|---|---|---|---|
| 7 | 2 | 2.4 | 2.6 | 1.7 |
| 20 | 4 | 6.7 | 3.7 | 2.7 |
| 100 | 4 | 32.6 | 16.2 | 9.0 |
| 1,000 | 4 | 308 | 132 | 82 |

```sh
python benchmarks/check_cost.py --peers 7 20 100 --limits processors --attacks calm sign-flip
python benchmarks/check_cost.py --peers 1000 --steps 6 --limits processors --attacks calm sign-flip
```

The lead gives the checks at other sizes, and the journal has [long runs under attack](late-lines.md#what-it-gains).
Where everybody trains, each tile also goes to a line of attesters. On simulated uplinks of 20 Mbit/s that [makes a step](bugs/allies-attest-wrong-tiles.md) 1.5 times as long as one attester did at 20 peers, 2.4 times at 40 and 4.6 times at 100.

So on slow links few members train, each on several batches, and there are no tiles. Goodput then counts each batch as a gradient. These figures are simulated too, with [one seed each](crews.md#what-it-gains) unless a range is given.

| Case | All train | Few train |
|---|---|---|
| `home-attacked`, 100 peers; the range is 60 steps of three seeds on d7b722ff | 2.2 | 18.6 to 20.8 |
| `home`, 16 peers | 3.5 | 6.8 |
| The same with gradients of 10 s | 0.46 | 0.41 |

In simulated local rounds with 15% hostile, 5.6% of the computing of 100 members is training. The aim is 7%.

```sh
python benchmarks/wide_area.py simulate home-attacked --steps 60 --seeds 3 --few-train true
python benchmarks/round_share.py peers=100,hostile=0.15,steps=32
```

## Speed

Each peer is a real process on AMD EPYC virtual machines, with the `synthetic` task and 10M floats. Version 0.2.0 is commit 5bb052e, and 0.3.0 is 00a47b9d. The journal has [earlier versions](earlier-speeds.md).

### Home links

In `home-attacked`, 100 peers share an idle machine of 32 cores. Their uplinks of 20 to 100 Mbit/s, round trips of 100 to 200 ms and NAT are emulated. Of the honest, 85% are behind NAT, and a third of those pairs cannot punch.
From step 4 on, 15 attackers take duties and drop them. The two versions took turns, for three runs of 16 steps each. Other work on the host slowed the first pair.

| Code | Goodput | Median step, s | p99, s | A peer's upload in a step, MB | Its processor time, s |
|---|---|---|---|---|---|
| 0.4.0 at 90e6aa48 | **8.79, 9.68, 9.53** | 8.2 to 8.9 | 13.1, 8.8, 8.9 | 34 to 37 | 0.92 to 0.99 |
| 0.3.0 | 10.49, 11.85, 12.69 | 6.1 to 6.5 | 12.3, 8.8, 8.5 | 20 | 0.65 to 0.66 |

Release 0.4.0 repeats each gradient more often, and sends up to 8 bits for each value in place of 4. The aim is 15 a second. [Longer runs](earlier-speeds.md#version-030-against-020) of 0.3.0 made more than these short ones.

```sh
python benchmarks/wide_area.py run home-attacked --steps 16 --seed 51
```

### 1,000 peers

The peers share 128 cores on 32 machines, and a gradient takes 1.5 to 2.5 s. `far-attacked` adds 150 attackers of every kind that each version has.
Of its honest peers, 10% are ten times slower, 5% are killed and restarted, and 2% freeze together. No run forked or banned an honest peer.

| Case | Code | Steps | Goodput | Median step, s | p99, s | Honest work used |
|---|---|---|---|---|---|---|
| `far-attacked` | 5788315f | 14, 10, 16 | **14.3, 15.7, 16.1** | 48, 41, 47 | 87, 78, 63 | 85 to 86% |
| | 0.2.0 | 20 each | 43.9, 45.5, 43.9 | 15.0, 13.9, 15.5 | 33, 31, 29 | 85 to 86% |
| `far` | da1b754b | 9 | 42.3 | 23 | 32 | 97% |

**That is about a third of the goodput of 0.2.0.** The aims are 110 under attack and 220 without. Under attack the checks set the pace, and otherwise the 89 MB that a peer sends in a step. The journal has [both bounds](far-steps.md#what-bounds-a-step-now).

The two versions took turns on three sets of machines, with emulated delays. The attacked runs were planned for 20 steps, and `far` for 60. Only those of 0.2.0 ran to the end, and one of 5788315f stopped before the freeze.
They do not show whether a lie counted. The machines' links are tunnels that use their cores, and their speed varies between runs.

```sh
python benchmarks/wide_area.py scenario far-attacked > far.toml    # for swarm.py, which runs it on several machines
```

### 1,800 peers

In `collective`, 1,800 peers with 4M floats share 320 cores on 80 machines at five sites. They have the home links above, 85% of the honest are behind NAT, and 270 attackers of every kind begin at step 4.
Few train, and a batch takes 0.2 s. This is one run of 22 minutes on 5788315f.

| Steps | What else happened | Seconds for a step |
|---|---|---|
| 2 and 3 | Nobody attacked yet | 21 and 18 |
| 4 to 9 | | 26 to 90 |
| 10 to 13 | An amendment was proposed, and four machines lost their power for a minute | 40 to 84 |
| 14 and 15 | A fifth of the peers, at one site, were cut off for two minutes | 71 and 38 |
| 16 | The site came back, and a day of ten minutes began, of which each honest peer slept a third | **None came in 560 s,** and we stopped the run |

Up to step 15, goodput was **28.1** a second, the median step 50 s, the p99 89 s and the longest 90. With [the stall](bugs/turnover-slows-steps.md), goodput was 16.
The amendment got its quorum, but was due only after step 17. The logs of all 1,530 honest peers, with 756 restarts, show no fork, lost step or honest ban, and break only the promise of progress.
The verdicts that need archives were not checked. [The journal](collective.md) has the method and an earlier, slower run.

```sh
python benchmarks/wide_area.py scenario collective --delay-ms 10 60 > big.toml    # for swarm.py, at sites 80 ms apart
```

### One machine

128 calm peers share an idle machine of 32 cores. The two versions took turns, for three runs of 12 steps each.

| Code | Gradients a second | Processor time of a peer's step, s |
|---|---|---|
| 0.4.0 at 36484f74 | **24.9, 19.6, 22.3** | 1.11 to 1.25 |
| 0.3.0 | 29.3, 30.9, 31.4 | 0.88 to 0.98 |

Each gradient is now repeated five times in place of three. In earlier runs, gloo's `all_reduce`, which has no protection, disk or optimizer, made 156 to 162 a second. This is **0.14 of that rate,** and the aim is 0.75.
[The journal](processor-time.md#after-every-gradient-was-repeated) says where the time goes.

```sh
python benchmarks/processor.py --peers 128 --floats 10000000
python benchmarks/reference.py --method all_reduce --peers 128 --floats 10000000 --steps 3
```

### Older figures

#### Round trips and newcomers

Both figures are from the simulator. With a small vector, 200 peers and round trips of 200 ms, a step takes 5.3 round trips (`wide_area.py simulate small`, on 40cd934). The aim is 5.
A newcomer that has the model counts in the second or third step after that, and in one run of thirteen in the fourth, at 8 to 250 peers.

### Attackers that only drop or delay

Three of 20 simulated peers attack from the second of 200 steps, which take 0.11 s when calm. The aim is 90% for each honest peer.
The figures are means of three seeds, by `waiting.py --swarms quick-20` on aedc14b.

| | `silent` | `last-moment` | `lurk` | `flood` | `selective` |
|---|---|---|---|---|---|
| Goodput, as a share of a calm swarm's | 93% | 85% | 83% | 88% | 82% |
| Work used, of the honest peer that had least | 92% | 96% | 86% | 93% | 95% |

A peer with a fifth of the others' upload has 42% to all of its gradients used, [at a cost](slow-uplinks.md) in a very small swarm.

### Real lines

`wide_area.py shaped home` runs real peers behind kernel NAT, on shaped lines with 0.1% loss. With 12 to 100 peers, uplinks were 32 to 43% busy with BBR, and 20% with CUBIC.
The aim is 85%. [The journal](real-lines.md) has each run and explains the gap. No home router was tried.

## Sleep

`benchmarks/nights.py --hidden-share 0.85` simulates 60 members at a `hostile_percent` of 8, with a heartbeat of 4 s and no attack unless one is named. Each sleeps for half of the day, and half of them go without notice.
Steps and gaps are measured against the same swarm's pace before anybody comes or goes.

| Case | Steps | Longest gap, in steps |
|---|---|---|
| Steps of 10 s, one day of an hour | 89% | 2.3 |
| Rounds of an hour, one whole day | 90% | 1.9 |
| Steps of 14 s under `--attack unpunishable`, 0.3 of a day of an hour | 106% | 1.5 |
| Steps of 21 s under `--attack mixed --hostile-percent 15`, half of such a day, in which 6 of the 9 are banned | 119% | 1.4 |
| Steps of 9 s under `--attack unpunishable --hostile-percent 1`, 180 members awake for a sixth of a day of 2 hours; 15 minutes, 3 seeds | 75% to 79% | 3.8, 8.6, 9.1 |
| Steps of 10 s, and a quarter of those awake vanish within a minute; 3 seeds | | 1.8, 2.1, 3.6 |
| Rounds of 10 minutes, likewise | | 1.2, 1.5, 1.7 |

24 real peers with a day of 25 minutes took 15 steps in a mean of 97 s, of which 80 s are a calm step's computing. The longest took 155 s.

The aims are 85% and three steps. In these runs the hostile share attacks and never sleeps. `last-moment` holds back every message, votes too. Each row is of one seed, on d412b289 unless it names a commit.

| Case | Steps | Longest gap, in steps |
|---|---|---|
| Steps of 10 s under `unpunishable`, seven days of 30 minutes (abacde64) | 91% | 2.4 |
| Rounds of an hour under `last-moment`, one whole day | 96% | 1.4 |
| Steps of 219 s under `last-moment`, a day of two hours | 90% | 1.9 |
| Steps of 67 s under `last-moment`, two days of 30 minutes (fd27792e) | **63%** | **3.6** |
| 370 members, 1% hostile, `--awake-share 0.1667 --swing 3 --founders 10`, steps of 18 s under `last-moment`, a day of two hours | 86% | **3.3** |
| 300 members, steps of 15 s under `last-moment`, a day of 30 minutes | **10%** | **The [quorum is lost](bugs/quick-turnover-loses-the-quorum.md)** after three minutes |
| A quarter of those awake vanish under `unpunishable`, at steps of 21 s; 3 seeds. The aim is 2 | | 1.7, **2.1**, and **over 6** |

100 real peers, 77 of them behind NAT, had a day of 10 minutes and gradients of 2 s on one busy machine. With 8 under `shirk` they took 29 steps in a day and a half, in 18 to 51 s each. Their calm pace was not measured.
With 8 under `last-moment` they took 26 steps in nine minutes, and then **lost the quorum**. Whole simulated days at 1,800 members, and any run of 10,000, were not tried.

`benchmarks/turnover.py` has 100 members with a day of ten minutes, 15 of whom never vote. Simulated on 88e49781, one seed kept its quorum, but had 11 steps in the time of 31, and a gap of **over 8** calm steps. With `--members 300 --cores 0 --floats 65536` on f46b2f9f, **steps stopped** after the first.

When 40 newcomers join 20 members, nine tenths of the honest ones work within 2 steps of having the model, and vote within 5, on each of three seeds (`crowd.py 20 40 --hidden 0.85 --hostile 0.15`).

With 85% behind NAT, a relay links to every member. In one calm step of 60, 120 and 240 simulated members, the busiest peer reads 860, 2,400 and 3,000 messages (`benchmarks/busiest.py`). Among 1,100 with 72% behind NAT, it reads 4,900 and has 891 links. Among 1,800, on d67d8f43, it reads **23,200 and has 1,443**. The aim is under 20,000 and 1,000 among 10,000.

## Learning under attack

In each attack 15% of the peers collude. [The journal](robustness-figures.md) has the full tables, and
[the threat model](#steering-by-choice) has the figures for attackers that tell no lie.

| Measure | Result | Benchmark | Commit |
|---|---|---|---|
| Held-out loss of 16 calm peers, against one process | -0.13%, a mean of three seeds that is good to 0.5% | `learning.py loss` | 1826220 |
| Worst shift of a slice under 14 attacks, checks off | 0.37 of the radius, and 0.35 with no attack. The aim is 0.2 | `shift.py --simulate --blind` | 2ade6d3 |
| Drift after 5,000 steps of a bias as large as the noise | 4 to 40, against 10,185 with clipping alone | `drift.py` | aeb2a5d |

## Local rounds

These use the whole protocol of 0.1.0, which checked every round and had more trainers than today's. [The journal](checked-rounds.md) has each run.

| Measure | Result | Benchmark |
|---|---|---|
| Time to the first row's loss, where a9ad0b6's exchange takes 100 gradients | **18 to 19 times sooner** on three draws of links, or 16 to 19 on a busy machine, without Muon's own time. The aim is 20, and the checks set the pace | `wide_area.py run home --peers 16`, with `--local-steps` |
| Loss after 20 rounds with 8, 16, 32, 64 and 256 simulated peers | 1.660, 1.650, 1.655, 1.636 and 1.625, as means of three seeds that span 0.004 to 0.023 | `checked_rounds.py` |
| An optimized backdoor by 3 of 20 simulated peers, at widths 64 and 256 | No lie counted, every liar was banned, and loss stayed within 0.3%. The trigger ended under 0.001, against 1.0 with only one checker | `checked_rounds.py` |

## Long runs

One real peer trained 500 floats for 100,000 steps on a busy machine, at commit d23f4b3a. A newcomer joined and left every 2,500 steps. Each range is of three tries, and the aim is at most 1.5 times the first row.

| Step | Disk | Memory | Restart | A newcomer takes part after | Its memory |
|---|---|---|---|---|---|
| 3,000 | 7.3 MB | 94 MB | 1.4 to 1.8 s | 2.0 to 2.4 s | 86 MB |
| 100,000 | 8.5 MB | 104 MB | 1.2 to 1.7 s | 2.1 to 2.6 s | 85 MB |

The peer was restarted at least every 30,000 steps. [The journal](pruning.md#long-runs) has shorter runs of several peers, with kills.

Among 1,800 simulated members, a step's blocks take 286 kB if all train, and 47 kB if few do. By formula, such a member keeps at most 86 MB of ledger and log at any age, or 192 MB with a dataset. Bans come on top, and so does each member who has left.

```sh
python benchmarks/long_run.py DIR --peers 1 --at 3000 30000 60000 100000
python benchmarks/signed_state.py sizes --peers 1800
```

## Streaming data

`python benchmarks/streaming.py simulate` gives each volunteer room for a hundredth of the corpus. Three peers in four are behind NAT,
links carry 50 Mbit/s, a round trip takes 80 ms, and a gradient 1 s. Times are simulated.

| Peers | Steps | Goodput against all data in place | Bytes fetched for each one used |
|---|---|---|---|
| 16 | 300 | +0.3% | 1.6 |
| 200 | 100 | -2.9% and -2.8%, on two seeds | 1.9 |

`python benchmarks/streaming.py epoch` runs 40 processes on one machine, 30 of them behind NAT, with `shuffle_batches = 16`. Fourteen
restart and two lose their disks. Each has room for 2.46 MB of a corpus of 246 MB, and none was seen to hold more. In 765 steps they used
21,266 of the 21,268 batches, fetched 1.25 bytes for each one used, and took a small text model's loss from 5.62 to 1.68.

## Backdoors in single steps

Clipping bounds a lie's length, but AdamW and Muon magnify it wherever honest gradients are small, and one lie can plant a trigger. So no gradient counts unchecked.
The chance that any lie counts is under 0.1% for the whole run, and zero up to 26 members. That is arithmetic: 0.02% each for the early lines of voters, those of members without a vote, late lines with their coin, tiles, and committees.
A liar that risks its seat on a late line succeeds less than once in 7,000 tries, and each failure makes that rarer.

In `python benchmarks/single_steps.py TEXT tactic=burst`, 15% of a simulated swarm want one byte to follow three that Tiny Shakespeare never holds. In [108 seeded runs](backdoor-runs.tsv), **none of their 404 lies counted,** and that byte's probability always ended under 0.01.
The runs have 7 to 100 peers, 100 or 200 steps, widths of 32 to 256, and AdamW or Muon. Few train in 47 of them. They are of 0.3.0. In 14 more on 0.4.0, none of 84 lies counted, and the highest probability was 0.0005.

| Liars | Runs | Lies | The highest probability |
|---|---|---|---|
| all at once | 32 | 143 | 0.0004 |
| in turns | 22 | 67 | 0.003 |
| when an ally leads | 23 | 92 | 0.0015 |
| when an ally checks first | 18 | 48 | 0.0003 |
| in tiles that an ally attests first | 5 | 23 | 0.0004 |
| who withhold the coin, or play dead | 4 | 23 | 0.0001 |
| with a bias of 0.2%, in tasks that are not exact | 4 | 8 | 0.0003 |

With `checkers=0,most=3`, three lies count among 20 peers. At width 128 they leave 0.96 with AdamW, and 0.27 with Muon.

## Steering by choice

Senders, owners and leaders can leave out a true slice that they dislike, or try subsets until the rounding error leans their way. No check
sees that, so unused slices and rounding errors stay due.

The *shift* is how far attackers move each step along a direction of their choice, in standard deviations of one batch's gradient. These
runs of `python benchmarks/steering.py --tactics all` are simulated, with the default robust rule and 4 bits for each value, and the shift leaves out the first 20 steps.

| Peers | Steps | Shift | Total over all steps, as a multiple of what chance gives |
|---|---|---|---|
| 20 | 2,000 | 0.004 ± 0.002 | 0.9 |
| 100 | 700 | 0.010 ± 0.002 | 2.6, and growing |
| 1,000 | 40 | 0.009 ± 0.009 | 6.1, mostly from holding slices back at the start |

Withheld slices level off, but choices among rounding errors do not. So tiles and slices of single steps have 8 bits by default. In [a model of 100 peers](bugs/steering-by-choice.md), over 4,000 steps, those choices then gain 0.0002 a step, against 0.0035 at 4 bits.

In `python benchmarks/triggers.py TEXT`, 15 of 100 peers aim for a trigger in a transformer of 30,000 parameters. After 6,000 steps on c49790b, its probability for three
seeds was under 0.0001 for text that the data never holds, and 0.0023, 0.0003 and 0.0031 for a character that it holds once. The last of those passed 0.012 on the way.
With no attacker that character ends at 0.0015 or less, and without the rules both triggers pass 0.99.

Those runs had everybody train. Where few train, unused batches stay due but their rounding errors do not, so trainers and leaders who leave out many gradients run out of turns.
At 20 peers and 4 bits they gain 0.007 in the first 400 steps, and about 0.001 from then on. Over 1,600 steps, `python journal/crews_steering.py 20 1600 rounding` gives -0.001 ± 0.002. The 8 bits of single steps leave about a twentieth of that.

On simulated home links the rules cost 7 ± 1% of a calm swarm's goodput at 20 peers and at 100 (`benchmarks/steering_cost.py`). That was measured with one attester for a tile, and at 20 peers with a rounding error of 4 bits, so today they cost more.

Some choices remain, since a step must go on without a member that has crashed, and an attacker can feign that once it knows its value.
A rounding error is dropped when its tile changes hands, and a third redraw in a row or another number of columns forgives unused slices. A delayed batch can be computed at later parameters.
Towards the end of each epoch few batches are left, so the next ones are easier to foresee.
Attackers who lead four steps in a row know which slices they displace, and they may fail twice as often as honest members do before it costs them.
