# Room for a model that fits its data

**Reversed.** The tolerance is gone, with its wobble and rooms: see [one check](one-check.md). The code and scripts that this names are in dda24482.

In a task that is not exact, [a sure softmax keeps its rounding errors](bugs/fitted-models-suspend-honest-peers.md) while its gradient shrinks. An audit needs their size, and no nudge shows it.

`python journal/fitted_gaps.py` trains five classifiers, and compares 240 honest gradients between two kinds of processor, as inputs of 8 bits. We chose the constants with another seed, before we added the cosine classifier.

| Room | Honest gradients that fail | Where |
|---|---|---|
| None, 5bb052e | 117 | every model |
| An even 2e-6 of the first radius, for inputs of about the right direction and length, 44d9136 | 39 | the wide and the deep one. A model that starts fitted gets none |
| Measured in each audit | 6 | the deep one, while its gradient is still about 5% of the first |

**The rule.** The auditor computes the batch at half and at a quarter of the weights, and at a quarter with scrambled signs, since a cosine classifier is as sure at any scale. The longest gradient has the *unsure length*.
If its own is under 3% of that, each value but a zero gets 2e-5 of that length times three shares: an even one, and its own and its neighbours' in the gradient at half the weights. An accuser allows twice as much.
Successors and migrations need no rule of their own. Only [a regression's unsure length](bugs/lies-in-a-fitted-model.md) is capped, by the run's first radius.

**Shapes.** This is the constant that the worst honest value needed:

| Each value's share | Constant |
|---|---|
| Even | 1.5e-4 |
| As in the auditor's own gradient | 3.8e-4, or 3.7e-5 with an even share. It is also the very thing on which machines differ |
| As at half the weights | 4.0e-5 |
| That, with an even share | 1.4e-5 |

Negated weights needed an even 2.8e-5, but only because their gradients were up to 75 times as long as the first.

**Wrong guesses.** We took the errors to be spread evenly, but the worst value had about 40 times its share. We also took honest inputs to keep roughly their direction. At 1e-7 of the first gradient they differed by 3.3 times their length.

**Cost.** Three to five more gradients for each disputed input. A liar has that room too, so once a gradient is under about 1e-4 of the unsure length, only clipping restrains it. A task whose gradients explode at smaller weights reaches that sooner.

## Backdoors

`benchmarks/backdoor.py` gives the payload's probability after 2,000 steps. Its attacker now spends this room too. Each figure is one run with seed 0, and none raised an alarm.

| Audits | AdamW, attacked | Calm | SGD, attacked | Calm |
|---|---|---|---|---|
| 5bb052e | 0.0103 | 0.0035 | 0.0027 | 0.0018 |
| Those of e6bb74b | 0.122 | 0.039 | not run | |
| The same, with the room given to every gradient | 0.0095 | 0.039 | 0.0029 | 0.0054 |

Calm runs with seeds 1 to 3 gave 0.00002, 0.00005 and 0.0097. In them the gradient never fell under 45% of the unsure length at every twentieth step, so this model gets none of the new room.
Both releases end at three times their calm figure, and the widest audit ends under it. So one seed cannot rank these audits. It shows only that none gave the 0.95 of [too wide a wobble](claims.md), and we cannot say how much of the 0.122 is the attack.

Giving the room to every gradient should cure the last six honest failures. We kept the limit of 3%, since the even share is twenty times what a tiny value is otherwise allowed, and one seed does not show that to be safe. No backdoor was tried in a model that has fitted.
