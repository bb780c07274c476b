# Floods and held orders on real swarms

**The question.** With 15% attackers, does a real swarm keep half of its calm steps under each attack on the budgets and the orders? Does any honest peer's memory double, and is any honest member benched?

**The answer.** Swarms of 7 met all three aims. Swarms of 44 did so under five attacks, and under `stuff` in one run of two. They failed under `junk-mail`, on a machine that was short of processors.

Each row is one run of `swarmgrad local` on loopback, with the `synthetic` task, 20,000 floats and batches of 0.5 s. The same swarm first took calm steps, of about 1.8 s among 7 and 4.7 s among 44. It was then attacked for 35 or 40 s. Only whole steps count, so a share may be too low by one step, which is 5% among 7 and 12% among 44. The peers had eight cores of a machine with 32, and shared them with other work. The load is that machine's average.

| Attack | Steps of 7 | Memory | Load | Steps of 44 | Memory | Load |
|---|--:|--:|--:|--:|--:|--:|
| `stonewall` | 106% | 1.01 | 158 | 80% | 1.01 | 98 |
| `stretch` | 94% | 1.01 | 157 | 76% | 1.01 | 134 |
| `straggle` | 93% | 1.01 | 157 | 73% | 1.01 | 92 |
| `junk-mail` | 94% | 1.02 | 173 | **0%** | **2.32** | 168 |
| `stuff` | 94% | 1.01 | 173 | **45%** | 1.03 | 139 |
| `pester` | 98% | 1.01 | 173 | 94% | 1.02 | 112 |
| `flicker` | 97% | 1.01 | 126 | 87% | 1.01 | 77 |

Memory is the largest ratio of an honest peer's peak to its calm size. No honest member got a miss in any run. `flicker` acts only while there are no crews, so its row is in effect a control. These runs came before the fixes of [slow letters](bugs/letters-use-up-honest-links.md) and [withheld slices](bugs/withheld-slices-bench-a-member.md).

## The two that missed

After those fixes, `stuff` among 44 left 58% of the steps, at a load of 73.

`junk-mail` among 44 then left one step in 45 s and raised the memory 2.56 times, at a load of 57. The honest peers got 3.6 cores between them. The one that we sampled ran for 0.2 s out of 3 s, and waited for a core for the rest. A peer's budget for its neighbours is three quarters of a core, so no budget took hold. [The growth](bugs/many-liars-fill-an-untimed-uplink.md) matches what the relays would queue. Among 20 peers, the same attack left 98% of the steps and the memory as it was, at a load of 44.

## Honest traffic

Ten members had 20 Mbit/s, a million floats and two open ports, and could not punch. A step took 3.8 s under 0.5.0, 4.1 s with the budgets, and 3.6 s with five peers of each. Seven members on 1 Mbit/s with one open port took 5.4 s and 5.8 s. These are single runs of about a dozen steps, and nobody got a miss. Nor did anybody behind a single open port on loopback, with 14 members and batches of 2 ms, or with 7 members and 20 million floats. Those swarms were no slower than under 0.5.0, within the noise of a busy machine.

## Attacks that gained little

- Liars let their orders time out, and then cleared their record with a byte of junk, which counts as a late delivery. With batches of 0.1 s, simulated steps of 44 and 110 peers took about 1.6 times as long. The wait for a part doubles with each source that has failed, so a member with many hostile neighbours may fare worse.
- A liar behind the only relay made one member answer so many letters that its quota ran out. Seven real peers kept 70% of their steps.
