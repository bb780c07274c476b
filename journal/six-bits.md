# Six bits for single steps

## The problem

On home links the bytes of `home-attacked` need 2.7 s of a 5 s step at 8 bits. Six bits are 24% fewer bytes, headers included, and four are 48% fewer.
Fewer bits count only if the loss stays within 0.5%, and steering within its bound. We took the bound of `tests/lab/test_steering.py`: with the bench, attackers shift the sum by under 0.001 deviations of one batch in a step.

## The loss

`python journal/text_slices.py adamw muon --rules nothing-cut product product-6-bits product-8-6-bits product-4-bits` trains a transformer of width 48 for 300 steps.
Each cell is the excess held-out loss over training without rounding, as the mean of three seeds, and then the worst seed.

| Bits of inputs and slices | AdamW | Muon |
|---|---|---|
| 8 and 8 | +0.03%, +0.05% | +0.12%, +0.21% |
| 8 and 6 | +0.11%, +0.17% | +0.14%, +0.35% |
| **6 and 6** | **+0.06%,** +0.15% | +0.33%, +0.46% |
| 4 and 4 | +0.40%, +0.73% | +3.7%, +4.1% |

With width 128 and three layers under AdamW, six bits were 0.13% worse than eight over four seeds. The single seeds gave +0.63%, -0.52%, -0.01% and +0.42%, so that mean is uncertain by about 0.25%.

`python journal/slice_rules.py learn --rules product product-6-bits` has [twelve small problems](slices.md#learning) without a false input. On eleven, six bits were at most 0.02 points worse than eight.
On `steep` they were 0.9 points worse, where one seed differs from the next by 8 points.

## Steering

`python benchmarks/steering.py --peers 20 --steps 640 --bits 6` gives the shift of the sum in a step. Each figure is one seed.

| Attackers choose | The bench | 8 bits | 6 bits |
|---|---|---|---|
| among true gradients | on | 0.0002 ± 0.0001 | -0.0007 ± 0.0005 |
| | off | 0.0005 ± 0.0006 | 0.0034 ± 0.0013 |
| among rounding errors | on | 0.0001 ± 0.0002 | **0.0008** ± 0.0010 |
| | off | 0.0042 ± 0.0007 | 0.0162 ± 0.0009 |

The bold figure is within the bound, but its error is as large as the bound. The row below it is sharper: 601 vetoes moved the sum by 10.3, which is 0.017 for each.
The bench allowed 17 vetoes in 640 steps, and that makes 0.0005 a step. Four bits give 0.12 for each veto, which would be three times the bound.
That sum for six bits was too low, since attackers with few vetoes save them for their best chances. [A second measurement](review-of-the-quick-rules.md#six-bits) gave 0.0009 to 0.0010, which is just within the bound.

## The choice

**Single steps keep 8 bits.** A run file can ask for 6.

We first made 6 the default for the built-in tasks, on the strength of the sum above. The second measurement undid that. Attackers who used all their vetoes would reach about 0.0011, which is over the bound, and nothing above 40 peers was measured. The loss is shown only for small models, where one seed in four was over 0.5%, and no `hf` model was tried. 0d63d827 is a commit with that default.

Muon would have kept 8 anyway. Its mean passes, but one seed came close to the limit, and it lengthens the faintest directions of a gradient, of which a larger matrix has more. Four bits fail on both counts.

Format 6 sent its inputs at 4 bits where all members trained, and its tiles and slices at 8.
