# AdamW's second moments in a round

**Changed in part.** New runs of custom tasks [get no rounds](rounds-where-measured.md), so founding no longer looks for unlike rows. Stored runs keep those that it found.

A round has no past, so it must guess each value's usual size from a few gradients. Two kinds of row have small ones. If the loss gives a row little weight, Adam should move it as far as any other. If its class is rare, it should hardly move until the class comes. [Both went wrong](bugs/adam-in-rounds.md).

These are held-out losses from a plain PyTorch copy of the rounds, without rounding or clipping: 640 steps at a rate of 0.01, one peer, rounds of 16 and one seed. The *slight* output has a thousandth of the weight. The classifiers have 500 classes, which are *even* or have a long *tail*. The tokens are 1,500.

| A moment leans on | Slight | Softmax, even | Softmax, tail | Tokens | Sigmoids, even | Sigmoids, tail |
|---|---|---|---|---|---|---|
| its whole past (PyTorch) | 0.084 | 0.004 | 0.006 | 3.16 | 0.29 | 0.53 |
| its column in the first gradient, as one gradient (44d9136) | 0.34 | 0.003 | 0.18 | 3.40 | 0.04 | 1.24 |
| nothing | 0.085 | 0.001 | 0.87 | 3.56 | 6.7 | 2.2 |
| its column, scaled to its row | 0.085 | 0.001 | 0.96 | 3.56 | 6.4 | 2.1 |
| the geometric mean of the scaled and the plain column | 0.084 | 0.004 | 0.33 | 3.52 | 4.4 | 1.8 |
| its column, fading tenfold in each step | 0.085 | 0.000 | 0.42 | 3.57 | 5.6 | 2.0 |
| its column only if the rows add up to zero, as a softmax's do | 0.085 | 0.003 | 0.19 | 3.40 | 6.4 | 2.1 |
| its column, scaled to its row in all earlier rounds | 0.085 | 0.003 | 0.18 | 3.40 | 0.04 | 1.24 |
| its column in the first gradient, as 19 | | 0.018 | 0.15 | 3.33 | 0.06 | 0.42 |
| its column in the round so far, as one, unless founding finds unlike rows | 0.086 | 0.002 | 0.14 | 3.41 | 0.04 | 1.14 |
| **the same, as 16** | 0.086 | 0.003 | 0.074 | 3.34 | 0.04 | 0.42 |
| the same, as 64 | 0.086 | 0.016 | 0.066 | 3.32 | 0.07 | 0.22 |

With four peers and rounds of 8, the softmax with a tail went from 0.167 to 0.013, where PyTorch has 0.0014, and the tokens from 3.41 to 3.27, against 2.92. The product's weight is 19, as beside Muon, and it cuts each step to the rate, since a busy row among unused ones would go several times as far as in PyTorch.

- **No rule within one round serves both kinds.** Whatever freed the slight row ruined a classifier.
- **Remembering the rows works,** but puts state into the vector. That changes its length for migrated runs, does not suit 2 bits, and is a place to lie.
- **So founding decides, for each tensor** (`tasks/founding/unlike_rows.py`). It takes eight gradients. A matrix keeps own moments if some row is slight in all of them and no row comes and goes. In 14 problems that chose every head with a slight output, and no classifier's head or embedding, even with biases that start at -6. It chose a hidden layer in three, with no harm that we saw.
- **Pooling stays the default.** Sigmoids start at one half, so their rare rows look like any others until they are trained.
- **A wrong guess** was that the biases of absent classes, which take full steps, spoil the tail. Pooling them too gave 0.19 for 0.18.

This replaces a trial of up to 40 s at `init` (44d9136). It refused only losses 30 times too high, and so passed the slight output, which hardly shows in the loss.

**What remains.** PyTorch gives a rare row a step that grows with its rarity, and a round cannot know how rare it is. So a long tail is still learnt more slowly. A matrix with both slight and rare rows is pooled. Built-in tasks and migrations are not searched for unlike rows.
