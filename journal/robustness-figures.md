# Robustness, measured

**Since then.** These figures measure drift alone. The few lies before a ban [can also plant a backdoor](bugs/backdoor-in-single-steps.md).

All figures come from one shared 32-core AMD EPYC machine under other load. `TEXT` is
Tiny Shakespeare (public domain, from karpathy/char-rnn). 15% of peers collude, rounded down.
[The threat model](../docs/threat-model.md) explains the mechanisms.

Runs of real peers are of commit 1826220, and simulated ones of aeb2a5d.

## Learning

`python benchmarks/learning.py loss TEXT` trains the default `text` model for 500 steps on 16 real peers, and in one
process with PyTorch's fp32 AdamW on the same batches and schedule. That script was last in commit 9b1f7fe0.

| Held-out loss | Seed 0 | Seed 1 | Seed 2 | Mean |
|---|---|---|---|---|
| swarm, 3/3/4 bits | 1.5960 | 1.6056 | 1.6038 | 1.6018 (-0.13%) |
| one process | 1.5978 | 1.6027 | 1.6109 | 1.6038 |

Any small change sends training down another path, so a mean of three seeds is good to about 0.5%. The aim
is 1%, and single seeds lie from 0.4% below to 0.2% above.

`python benchmarks/learning.py machines TEXT` runs 6 honest peers on a small ReLU transformer, with 1 to 3 threads and
with AVX-512, AVX2 and portable kernels. In 2,000 steps nobody was accused, suspended or banned.

## Shift of a slice

The worst distance between a committed slice and the same rule on its honest inputs alone, as a share of the
slice's radius. The promise is 1. These runs are of commit 2ade6d3, in the simulator, on the synthetic task with 20,000 floats at 4 bits.
Audits would remove most attackers within a few steps, so they are switched off, and all 40 steps are under attack.

```sh
python benchmarks/shift.py --peers 8 20 --simulate --blind --steps 40
```

| Attack | 8 peers | 20 peers |
|---|---|---|
| none: the same peers tell the truth | 0.31 | 0.35 |
| sign flip | 0.35 | 0.35 |
| sign flip, times 1,000 | 0.34 | 0.37 |
| label flip | 0.34 | 0.33 |
| constant, times 1,000 | 0.32 | 0.32 |
| stale | 0.34 | 0.35 |
| a little is enough | 0.37 | 0.30 |
| inner product | 0.36 | 0.35 |
| mimic | 0.31 | 0.30 |
| drift, 100% of the noise | 0.34 | 0.33 |
| backdoor | 0.31 | 0.35 |
| NaN and infinity | 0.30 | 0.33 |
| garbage bytes | 0.28 | 0.27 |
| false tile | 0.37 | 0.37 |
| one kind for each attacker | 0.35 | 0.34 |

The aim is 0.2, which every row misses. The first row is the floor: a slice without some true gradients also rounds differently, and this task's
length lies mostly in a few values, each of which one rounding changes by about a quarter. On normal values, `tests/numeric/test_robustness.py`
holds 18 attackers among 120 peers to 0.2.

Where noise outweighs signal, a radius is typically 2 times its honest inputs' root mean square distance from their mean, over
[the steps that it follows](radius.md), and up to 2.8 times if they have heavy tails. Where the gradient is longer than its noise, the radius
must leave room for it, and is wider.

## Drift

`python benchmarks/drift.py curves --seeds 4 --plot journal/drift.png` simulates 20 peers for 5,000 steps, with the calm audit share
held at a large swarm's. Three peers add a constant bias from step 6 on, in a bowl so flat that nothing pulls back.

![Distance along the attackers' direction, with and without audits](drift.png)

| Bias, as a share of the noise | 100% | 10% | 1% | 0.1% |
|---|---|---|---|---|
| swarmgrad, step 100 | 31.3 | 3.9 | 0.8 | 0.4 |
| swarmgrad, step 5,000 | 27.4 | 1.6 | -1.7 | -1.8 |
| clipping alone, step 5,000 | 10,185 | 1,365 | 136 | 13.3 |

In this draw each liar got 6 lies committed before its ban. Chance alone moves the model by 2.1 (one standard deviation)
in 5,000 steps. Over 60 short runs of this swarm a liar got 3.0 ± 0.3 lies. The plot's three other draws of the 100% bias:

| Seed | Lies of the three liars | Step 100 | Step 5,000 |
|---|---|---|---|
| 2 | 0, 1, 0 | 3.3 | 4.1 |
| 3 | 8, 8, 8 | 42.0 | 38.3 |
| 4 | 8, 8, 6 | 42.7 | 40.3 |

The red curves bend because the axis is logarithmic and the learning rate decays.

## Lies committed for each steady liar

`python benchmarks/drift.py lies --peers 100 --starts NAME`, in the simulator on the bit-exact synthetic task. `--busy`
makes gradients take most of each step. A real peer counts as idle only while its whole machine is under 60% busy.
Errors are standard errors. No honest peer was banned in any trial.

| The liars start | `--starts` | Idle processors | `--busy` | A fixed 1/16 rate (modelled) |
|---|---|---|---|---|
| together | `together` | 1.1 ± 0.3 | 0.9 ± 0.2 | 21.7 |
| one at a time, 20 steps apart | `in-turn --gap 20` | 1.8 ± 0.6 | 2.8 ± 0.3 | 20.6 |
| together, after sacrificing a false accuser | `sacrifice` | 3.4 ± 0.3 | 3.9 ± 0.3 | 21.9 |
| only one, after a sacrifice | `sacrifice-alone` | 4.8 ± 0.5 | **10.4** ± 1.4 | 22.4 |
| only one, in a calm swarm | `alone` | **9.8** ± 1.2 | **7.8** ± 1.0 | 22.3 |
| together, in one slice of five | `together --slices 1` | 2.4 ± 0.3 | | |
| only one, in one slice of five | `alone --slices 1` | **10.9** ± 1.5 | | |

Each figure is the mean of 10 trials (`--trials`), or of 3 for `in-turn` and 40 to 64 for a lone liar. Its count varies by
as much as its mean, so the command also prints the share of gradients that an honest peer checked. In the bold cases that
is 10 to 14%, and at 10%, 9 lies are to be expected before the first check. Audits are 11.3 to 12.5% of the gradients that a calm swarm
computes, and 11.7 to 12.0% at 200 peers. A whole attack costs 1 to 15 blocks without a step. Beyond 100 peers fewer
audits cover every slice. At 300 peers, a lone liar in one slice got 15 ± 4 lies
(`--peers 300 --starts alone --slices 1 --trials 12`).

The aim is 5, and the bold figures miss it. The first liar of a calm swarm always will: with audits at 12.5% of
compute and 15% of auditors friendly, no schedule holds a liar that picks its steps under 7.3 on average. What it did stays in the
model, since a liar that spaces its lies escapes any bounded undoing.

Drift is proportional to lies. So 15 liars leave under a tenth of a fixed 1/16 rate's drift if they start together, or
in turn among idle processors, and otherwise up to a fifth. A lone liar leaves up to a half.
[The journal](audit-policy.md) compares rival policies and ways to undo lies.

## What audits cost a compute-bound swarm

`benchmarks/audit_timing.py` (last in 16d82df) simulates gradients of 3 s. With `--real --steps 100`, on real processes
with 100,000 floats, no round was lost:

| Peers | 8 | 16 | 32 |
|---|---|---|---|
| median step, in gradients | 1.02 | 1.02 | 1.04 |
| 99th percentile | 1.32 | 1.10 | 1.31 |
| peers that contribute, while the rest audit | 74% | 80% | 74% |

Under 32 peers, gradients of less than half a second are not given up for audits, and a step then takes up to two.
