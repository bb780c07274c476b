# What counts in a task that is not exact

**Status: changed in part.** Float64 stays, but [both thresholds and the near misses are gone](one-check.md). The code and scripts that this names are in dda24482.

A checker allowed each value 0.2% of its size, and three liars of twenty planted a trigger with that. We set out to make the tolerance follow honest machines' disagreement. That lost, because in float32 they disagree by as much as a liar needs. So we removed the disagreement.

## What each rule leaves a liar

`benchmarks/lie_cures.py TEXT steps=6000,at=1,lies=6000,kind=...` on Tiny Shakespeare, with 20 peers and one seed. The rivals are models in that file. Calm runs of this setting have given 0.0003 and 0.017, so small figures rank nothing.

| What counts | `kind`, `size` | Trigger |
|---|---|---|
| no attack | | 0.0003 |
| each value within 0.2%, as before | whisper, 1 | **0.97** |
| a fiftieth as many differing levels, where the liars choose | count, 0.02 | **0.092** |
| the median of five computations, each hostile at 15% | median, 5 | **0.056** |
| each value within 2e-4 | whisper, 0.1 | 0.0076 |
| within 4e-5 | whisper, 0.02 | 0.00008 |
| within 8e-6 | whisper, 0.004 | 0.0002 |

A count is far weaker than the same room spread evenly, since a trigger needs few values. A median only thins the liars, and every checker would have to upload its corrections before any tile is made.
A bias gains with the steps and with the root of the swarm's size. So 1,800 members and 100,000 steps may need some 160 times less room than this run. We did not measure that.

## What honest machines need

`python journal/float64_gaps.py` trains nine models: two byte transformers, a convolutional network with BatchNorm, and six classifiers until they know their data by heart. Other processes repeat 360 gradients, packed in 8 bits. The first machine has AVX-512 and one thread.

| The other machine | float32: the same | within 4e-5 | most levels that differ | float64: the same | count |
|---|---|---|---|---|---|
| three threads | 184 | 247 | 2.6% | 360 | 360 |
| AVX2 | 125 | 153 | 59% | 338 | 360 |
| SSE4.1 and portable kernels | 74 | 104 | 93% | 338 | 360 |
| products in imitated TF32 | 0 | 0 | 86% | 360 | 360 |
| in imitated bfloat16 | 0 | 0 | 97% | 360 | 360 |

We had guessed that float32 errs by 1e-6. It does for a gradient as a whole, but not for values in which terms cancel, at a kink, or behind a sure softmax. A line's own disagreement is no guide either: three like checkers agree to the bit, and would refuse an honest author on another processor.
The last two rows only show that no float32 product is left to coarsen.

**A narrower tolerance with the wobble** is the best rule that we found for float32. With 2e-5 in `fitted_gaps.py`, 17 of 240 honest gradients had a value outside it, against 12 with 1e-3. But most checks between unlike machines would then take nudged gradients, up to 36.
And [the wobble of a ReLU model](claims.md#the-wrong-guess-that-a-margin-is-harmless) is itself about as wide as the 0.2%. We did not build it.

**Making every task exact.** `text` and all 36 tested Hugging Face architectures are exact already. What is not: operators without an exact version, such as transposed convolutions and FFTs, models that magnify int8's rounding, data computed outside `ExactMode`, and NumPy tasks. We have no count of how common each is among users.
Computing only the missing operators in float64 rounds each activation to float32 again, which by our sum differs once in 5e8 values. That is every few dozen gradients of a real model, where one difference is an offence.

**Refusing the rest** would let us delete the tolerance. But the released manual's own NumPy example would be refused, and a migrated run cannot be edited. So `init` names the risk and the remedy.

## The choice

The whole gradient is computed in float64, and rounded once (`tasks/pytorch/float64.py`). A mode below autograd widens every operator, so a model's own `.float()` and its frozen weights need no edit. All tested Hugging Face architectures run in it.
Founding tries exact arithmetic, then float64 on a new build, then plain. A second process and every newcomer must agree with the founder to 1e-8. A gradient took 2.3 to 3.0 times the CPU time of plain PyTorch.

Such a run is not treated as exact, since honest packings did differ, in 44 of those 1,800 pairs. It has two thresholds:

- **Counting** (`node/compute/counting.py`). A checker packs its own gradient, and that with each value one last digit smaller and larger. Every level must be one of those three. The packer is the test, because `Codec.fits` has 0.1% of slack of its own.
- **Punishing** keeps the old tolerance. What lies between the two only makes its author sit out.

**Vanished values.** Our first rule allowed more only once the whole gradient had vanished. But a token that only sure examples hold keeps an error of about 1e-18 while others' values are large. So each value also has 2e-16 of the [unsure length](fitted-models.md).
A value so small that this exceeds its last digit gets the 8e-6 of `Codec.gaps` too, as does a group whose levels that error can change. The unsure length costs three gradients, only if the bytes differ.

**Noise.** A bias before a norm has a true gradient of zero, and a computed one of 1e-17. The smallest value sets its group's levels, so such noise is sent as zero. At first the task did that, but then a checker could not see which values were near the threshold.

## Near misses

A near miss no longer counts in any task. A member's first three refutations cost one block each if its checkers found no offence, since rounding can cause those. That rests on the leader's word, and gives a careful attacker three more redone exchanges. At first any refutation was so cheap, and even `sign-flip` had a second step redone.
When all members missed in one step, they met the same batches after each veto, and the run stopped. So once more voters have been refuted in a step than can be hostile, checkers confirm whatever is no offence. Liars cannot bring that about without one honest miss.

## On the real protocol

`benchmarks/single_steps.py TEXT tactic=bias,at=1,payload=K,arithmetic=plain/float64` has three simulated liars of twenty move each value by 0.19%.

| Arithmetic | Steps | Lies sent | Weight that counted | Trigger |
|---|---|---|---|---|
| plain | 200 | 599 | 30 | 0.016 |
| float64 | 200 | 21 | 0 | 0.0075 |
| float64 | 2,000 | 27 | 0 | 0.00021 |
| plain | 2,000 | 5,996 | 300 | 0.46 |

These runs came before gradients were computed once, and 6,000 steps were not run.

Seven real peers on three kinds of processor trained a script with transposed convolutions, BatchNorm, ReLU and dropout for 150 steps. `init` chose float64 by itself. All 905 checks of honest gradients confirmed them. `imprecise` was refuted at each of its tries, and sat out 4, 16, 64 and then 256 blocks.

## Not shown

- Any GPU, or ARM. A consumer GPU has a 32nd to a 64th of its float32 speed in float64.
- A model that breaks exact ties by rounding noise, as a router might, after founding has passed it. Its unlike peers would sit out ever longer, and slow the run.
- An attack on the room for vanished values, or one that waits for an honest miss.
