# What a step does when it is not full

The code is `protocol/rules/filling.py`, `numeric/rates.py`, `numeric/model.py` and `_divisor` in `protocol/rules/tries.py`. It holds from revision 2.

## The problem

A step's sum is divided by B however many batches it has, so that every batch has one weight. Revision 1 then ran the optimizer as for a full step. With a share s of the batches, SGD's weight decay and clipping length were in effect 1/s times too large, the moving average forgot 1/s times too quickly, and Adam took 1/s times as many steps of full size. A round was divided by crews that had never come. See [the bug](bugs/short-steps-change-the-optimizer.md).

## The options

| Option | Outcome |
|---|---|
| Divide by the batches that are there | Batches would have unequal weights, which attackers can [steer by](steering.md). A run by epochs would also travel 1/s times too far |
| Keep a sum until B batches have come | It would be exact, but adds a vector to the memory and to every checkpoint. It was not built |
| **Let fewer crews take more batches each** | First rejected, because after failed tries one crew would take a thousand batches. It is now [the rule](#keeping-steps-full), with exceptions for such crews |
| **Shrink the settings with the step** | Chosen for the steps that are still short. It needs no state and no change to the kernels, and a full step keeps its bytes |

Clipping and coupled decay shrink by s. In a run by batches the step is s of a step in time, so the average's share shrinks by s. Adam cancels the size of the gradient, but its noise is 1/√s times as large. So its rate and epsilon shrink by √s, and the decoupled decay by s. A run by steps keeps Adam's rate, since each step there is a whole one, and is then AdamW with a smaller batch.

Rounds are averaged, so their divisor is the number of crews that the try's members could form without spares. It is fixed before any result is known. A crew that fails, and the larger crews after a failed try, still shorten the step. Members that rest lower the divisor, and so raise the weight of the other rounds. That is the price: rounds of different steps can have different weights.

## Measured

`tests/parity/test_short_steps.py` compares the export of a simulated swarm with PyTorch's full steps. Its steps have a quarter to three quarters of their batches, and it has a restart and an amendment. Cells give the distance as a share of the weights' length, for two seeds.

| Recipe | Revision 1 | Revision 2 |
|---|---|---|
| SGD with weight decay | 0.15, 0.60 | 0.001, 0.003 |
| SGD with clipping | 0.91, 2.36 | 0.0001, 0.001 |
| SGD with a moving average | 0.10, 0.52 | 0.003, 0.010 |
| AdamW, noisy | 0.17, 0.25 | 0.08, 0.10 |
| Adam with decay, noisy | 0.25, 0.50 | 0.06, 0.12 |

Two real members reached a loss of 2.11 in 20 rounds whether 2 or 40 were expected. Before, the second run reached 2.29.

An independent test then compared the exports of four real members with PyTorch, across an amendment that doubled the step and halved the rate. Single steps had three eighths to half of their batches, and steps of rounds had two rounds of 8 or 16.

| Recipe | Distance |
|---|---|
| SGD with momentum, decay, clipping and an average | 0.023 |
| AdamW with the same and little noise | 0.24 |
| Rounds of SGD | 0.002 |
| Rounds of SGD with momentum, against a reference that does not shorten a round's first step | 0.023 |
| Rounds of AdamW | 0.005 |

## Keeping steps full

Shrinking left AdamW 24 to 38% from PyTorch, and clipping 10%. Our guess was that only a kept sum could be exact. But a step that is never short is exact too, and needs no state. So a try deals all B batches, and `job_batches` no longer binds, with these exceptions:

| Exception | Reason |
|---|---|
| A job would hold over 32 MB of batches | A member keeps two jobs' batches in memory, and 64 MB is what an amendment may take without its owner's word |
| `job_batches` is 1 | A second batch takes a vector for the sum, which the volunteers were not told of. Founding chooses 1 only for rounds, and for a step of one batch |
| Two tries in a row have failed | The crews double their spares with each, up to the whole ring. An outage of the data would end with one crew computing the whole step |
| The first step of a ring of over 100 members | That ring has no seed, so its crews are several times the usual size |

A change of the default at founding would have needed no rule. But it would not help a stored run, and `job_batches` also limits the size of a large swarm's crews, which would have doubled for quick tasks.

With half of the crews, the two recipes that failed are now within 1% of PyTorch, and all six recipes are within 2% with 2 to 7 members (simulated). Four real members with two crews, `job_batches = 2` and steps of 8 batches exported AdamW's weights 0.2% from PyTorch's, with clipping and without. Release 0.5.0 was 60% off without clipping. The cost is time: a run by `steps` that few members attend takes as long as its batches need.

## What shrinking does not give

- A smaller batch has a longer gradient, so clipping bites harder. A real script with half steps and constant clipping travelled 0.238, against 0.262 alone and 0.470 before. The aggregate cannot tell noise from signal, so we kept the safer length.
- The root is right where noise dominates the gradient. Where it does not, Adam travels up to 1/√s times too far in an epoch, against 1/s before. We measured 1.38 times at half steps.
- Momentum and beta2 still count steps. Muon follows Adam's rule, and that was not measured.
