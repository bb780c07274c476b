# Missed aims

**Status: current.** Format 7 misses most of its aims for speed. This entry says what sets the pace in each case, what was tried, and what stands in the way.

## 100 peers on home links, under attack

This is `home-attacked`. The aims were 20 batches a second and a p99 of 8 s. [What members wait for](home-waits.md) tells how a steady step came down to about 5 s. That alone would give 18 to 19, so most of the miss lies in steps 2 to 7.

### Time against the limit

The release's source and format 6 took turns on an idle EPYC of 32 cores, for 20 steps at 8 bits.

| | Batches a second | Batches in a step | Median step, s | p99, s | Longest, s |
|---|---|---|---|---|---|
| The limit of the links | 42 | 100 | 2.4 | | |
| 5fa042ae | 13.5, 13.2, 13.9 | 100, but 12 to 80 in two or three steps | 5.2, 5.6, 5.2 | 14.5, 15.0, 16.9 | 15.1, 15.9, 18.2 |
| 8c65cc67 | 10.5, 10.1, 10.2 | 63 to 96 | 7.9, 7.9, 7.8 | 8.7, 9.7, 11.8 | 8.7, 9.7, 12.6 |

The longest step was always the first under attack. It is 2 to 4 s longer than in [the timing before](home-waits.md#the-final-timing), which had the same deadlines, and we do not know why. Calm steps 2 and 3 took about 7 and 9 s. We did not trace those on the idle machine.

The next table is of steps 8 to 20 of the second run.

| Seconds until an honest member... | Half | 90% | Last | Last, in the worst step | Its share of a member's time |
|---|--:|--:|--:|--:|--:|
| Has its update | 0.2 | 0.4 | 0.5 | 2.7 | 7% |
| Hears the plan | 0.7 | 1.4 | 1.4 | 3.5 | 11% |
| Has its column's inputs | 1.7 | 2.1 | 2.4 | 4.3 | 14% |
| Has all slices | 3.4 | 3.9 | 5.2 | 7.6 | 31% |
| Has stored them | 3.6 | 4.0 | 5.4 | 7.6 | 2% |
| Hears that the step is committed | 5.5 | 5.6 | 5.7 | 7.7 | 35% |

Uplinks were 46% busy, and a member trained for 26% of the time, mostly during the votes. The slices travel about as quickly as the uplinks allow. **The largest wait is the 1.5 s from 90% having stored them to the commit,** where a block takes about 0.6 s in the simulator. The next updates fill the shared cores in that time. A step took 1.3 s of the median member's processor, or about 4 s of all 32 cores for 100 such members.

**The last ones are those who cannot punch a link.** They are 12% of the honest, but 84% of the last tenth to have all slices, since they depend on the few members that can be dialled. They are in no crew, and the quorum does not need them. Thin uplinks were no more common among the last than among all.

### Why the first attacked steps are slow

We traced every block of those steps in the simulator, and in one run of real peers on a busy machine. A simulated batch took about 0.18 s, with some spread. That gave steps of 10 to 14 s, as real peers on 32 cores have.

| Part of an attacked step | Seconds | In a calm step |
|---|---|---|
| Until the last honest member has its update | 2.9 to 4.3 | 2.0, since most work ahead |
| Until the deadline has passed for a quorum, and a block says so | 6.5 to 8.7 | the plan is known after 2.2 |
| From then to the commit | 3.5 to 5 | 3.0 |

These are the figures of seed 0, and the first two rows count from the opening of the try. Five things add up.

- **The deadline stacks three margins.** A member states a quarter more than it needs. The deadline takes the slowest stated time and a tenth more, and adds half a wait for late downloads.
- **The attackers never sign `TimeUp`.** The quorum then needs 67 of the 85 honest members, so it waits for members with thin uplinks, whose waits are long. That adds about 1 s.
- **A closing needs four more leaders,** and about one of them is a silent attacker. That costs 2.2 s, or 6.7 s for two in a row. The exchange hides a part of it.
- **There is often a third such step.** The ring's last crew takes the members that are left over, so it can certify without an attacker. That attacker gets no miss, and spoils a later try. It happened in two of five seeds with quick batches. In the real run, too, one attacker had escaped a miss and spoilt a third try.
- **Members that cannot punch leave the crews in just those steps.** They do so by stating a longer time. A first ring still admits some of them, and their time then sets the deadline: 550 ms for a batch in place of 363.

### What each change would gain by itself

Each figure is the mean of five simulated seeds. The longest step differs between seeds by 2 to 4 s, so differences under 1 s in it mean little. **We kept none of these changes.**

| Change | Batches of 0.1 s: steps 4 to 6, s | Longest, s | Batches of 0.18 s: steps 4 to 6, s | Longest, s |
|---|--:|--:|--:|--:|
| None | 27.3 | 10.8 | 36.4 | 13.2 |
| The deadline ignores a member's own uplink | 25.3 | 10.0 | 32.1 | 11.8 |
| The deadline is the stated time and 0.4 s | 25.7 | 10.2 | 30.8 | 11.4 |
| Among leaders with one miss, demote those who announced themselves last | 26.4 | 10.4 | | |
| A leader gets twice a block's usual time, and not three times | 26.4 | 10.3 | | |
| Columns are widened one wait later | 27.5 | 10.6 | | |
| First rings allow 1.5 times their pace, and not twice | | | 36.2 | 13.3 |
| Members that cannot punch add two waits to their time, and not one | | | 33.5 | 12.3 |
| They leave after one try, and not after two | | | 36.2 | 15.0 |

**Our guess was that the deadline was most of the loss, and it is not.** Even with almost no margin, the longest step stays over 11 s with the slower batches. The two shorter deadlines would gain 2 to 4% of the goodput over 20 steps.

They also have a price. In one of those five seeds, an honest member was 3.5 s late with its download in a calm step. Today's deadline waited for it, and the step took 8.1 s. The shorter ones began a closing, and it took 9.0 and 11.2 s. Only the closing's last block spared that member a miss. Two misses bench a member for 128 steps, and with a large model the downloads vary far more. So we left the slack.

**What stands in the way of 8 s** is the order of the phases. A silent member looks like a slow one until its deadline, and the slices can only be made after that. So such a step takes a deadline, a block and a whole exchange, which was never under 7.8 s in any of these runs. Crews with a spare member would avoid some of these steps, but [they made every step slower](home-waits.md#the-second-pass).

### Attackers that leave no proof

With `unpunishable` attackers and 2% turnover each minute, 100 peers once needed 46 s for a step. We first blamed the deadline, but it was [a bug in the exchange](bugs/plan-left-and-taken-again.md). These simulated runs had 30 steps, 1M floats and uplinks of 2 to 10 Mbit/s.

| Seeds 0 to 3 | Longest step, s | Batches a second |
|---|---|---|
| Before the fix | 44.5, 18.4, 17.0, 44.5 | 7.9, 8.4, 9.8, 8.5 |
| After it | 15.8, 20.9, 17.0, 15.6 | 8.9, 8.2, 9.4, 8.9 |

The attacked steps still take about 11 s, where calm ones take 6. So the swarm keeps about 55% of its pace, and the aim was 70%. An attacker that signs at the last moment makes nearly every try wait for its deadline, and never gets a miss.

## 400 peers on one machine

This is `collective --peers 400 --floats 1000000 --day-seconds 0 --steps 8` on an idle EPYC of 32 cores, with 8 bits. The two commits took turns. The aim was 50 batches a second, with a p99 of 15 s.

| | Batches a second | Batches in a step | Median step, s | p99, s | A peer's processor time for a step, s |
|---|---|---|---|---|---|
| ed2a91c3 | 25.2, 25.0, 24.8 | 383 to 400 | 13.6, 14.6, 14.5 | 25.4, 22.0, 22.7 | 0.86, 0.86, 0.83 |
| 8c65cc67 | 10.0, 10.9, 14.1 | 279 to 337 | 37.6, 28.7, 19.7 | 53.5, 46.1, 38.6 | 1.38, 1.37, 1.12 |

**The shared processors set the pace.** At 0.85 s each, 400 peers need 10.6 s of all 32 cores for a step, which would allow 38 batches a second. Uplinks are 3% busy. The slowest step of each run was the first under attack.
[An earlier run](quick-blocks.md#400-peers-on-one-machine) made 31 to 32 at 6 bits, but it had 14 steps, so its slow first steps weighed less. The two therefore do not show what 8 bits cost.

Fifty would need about half of today's processor time. [Quicker blocks](quick-blocks.md) and [fewer and larger crews](seeds-and-crew-sizes.md#fewer-and-larger-crews) brought it to where it is. We did not profile a peer at this size. Among 128 to 260 peers, the time goes to pairings and to many small messages in Python, and no other function stands out.

## 128 calm peers

This is `processor.py --peers 128 --floats 10000000 --steps 8`, in the same turns. The aim was 70 batches a second.

| | Batches a second | A peer's step, ms | Its update | Protocol | Links | Applying the step |
|---|---|---|---|---|---|---|
| ed2a91c3 | 32.4, 29.1, 33.0 | 856, 827, 849 | 409 to 436 | 157 to 168 | 119 to 146 | 75 to 78 |
| [The roofline](arithmetic-of-a-step.md) | 58 | 555 | 435 | 45 | 20 | 40 |
| 8c65cc67 | 23.3, 21.2, 26.6 | 1,208, 1,125, 1,034 | | 201 to 230 | 256 to 311 | |

**The processors and their memory set the pace.** Each member computes about nine synthetic gradients and their mean, which takes half of its time and is at its roofline. So the aim lies above the roofline. The rest of the gap is the interpreter's time for about 420 events in each step. [A peer's processor time](arithmetic-of-a-step.md) lists what each change gained.

## The other cases

| Case | What sets the pace | More |
|---|---|---|
| `uneven` | It was never timed in turns with format 6. All crews have one pace, and a random crew nearly always holds a slow member. Most steps were also under attack | [Heavy tails](home-waits.md#heavy-tails) |
| `collective`, 1,800 peers | Crews of about 30 compute 33 batches each, and a step needs two blocks of 2 s | [What stands in the way of 12 s](where-the-time-goes.md#what-stands-in-the-way-of-12-s) |
| `collective`, while members come and go | A ring takes no new members, so its crews thin out and fail until the next ring | [What stands in the way of 70](where-the-time-goes.md#what-stands-in-the-way-of-70) |
| `far` and `far-attacked` | Each batch is computed by a whole crew, and crews grow when misses are common | [1,000 peers](where-the-time-goes.md#1000-peers-beside-format-6) |
