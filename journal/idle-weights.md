# How a run skips a weight that has no gradient

The code is `numeric/tensors.py`. It holds from revision 2, for scripts that are founded with it.

## The problem

PyTorch's optimizers skip a weight whose gradient is `None`, and Adam counts each weight's steps by itself. A run's update is one vector, so such a weight got zeros, and its momentum and its decay went on moving it. `init` refused that if its 60 tested steps showed it, and [missed it otherwise](bugs/momentum-moves-idle-weights.md).

## The options

| Option | Outcome |
|---|---|
| Skip a weight whose aggregate is all zero | A hinge loss or a dead layer gives true zeros, on which PyTorch does step. Sound scripts would become wrong |
| Fail a batch that leaves a weight without a gradient | One rare batch would end a long run with an error |
| One more value in the vector for each weight | Every script's vector and table would change, and with them each successor's |
| Mark a weight that was reached with zeros | The mark would be needed in ordinary steps, such as the first of a LoRA, and a lost mark would skip a weight wrongly |
| **Mark a weight that is idle** | Chosen. A step without idle weights keeps its bytes, and a lost mark only gives the old behaviour |

A script's task fills an idle weight's gradient with negative zeros. A sum of zeros is negative only if all of them are, so a job's mean says whether all its batches were idle. The packing has one zero, so the update carries 2⁻⁴⁴ in the weight's middle instead. Any other crew's gradient drowns that mark. A weight whose aggregate is a mark among zeros rests in that step.

The number of skipped steps follows from the slices, as the radii do. It is in each checkpoint's manifest, and a successor inherits it.

A loop that calls `zero_grad(set_to_none=False)` wants zeros. `init` tells that from a gradient's tensor being the same object in two steps, and such a run skips nothing.

## Measured

Four simulated peers trained a model with three heads for 90 steps. With rare heads, or heads that fall idle at step 65, each tensor ended within 2.3% of its movement from PyTorch's. Without skipping, the late heads were up to 134% off. Our first comparison showed up to 25%, and we suspected the mark. The cause was [the first radius](bugs/rare-classes-are-clipped.md), which cut the first four steps.

## What it does not give

- With `set_to_none=False`, PyTorch's Adam counts a weight's steps from its first gradient, and a run from its first step. Heads that began one or two steps late ended up to 12% off.
- A mark widens the range of the values that are rounded with it. That is harmless at 8 bits, and would not be at 4. So a run with fewer bits skips nothing, nor does one with local rounds or Muon. `init` still refuses the first two if its tested steps show an idle weight.
- Stored runs skip nothing, since their reference gradients lack the negative zeros. A successor does.
