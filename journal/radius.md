# A radius for each slice

**Reversed.** In format 7 the radius follows the committed slices, and not each member's inputs. See [slices and radii](slices.md).

## The problems

- Inputs were cut at 1.5 times their median distance. With 1% positives, the few batches that hold one are the outliers, and logistic regression
  ended at 0.094 for the plain mean's 0.048. A median can also be zero.
- One radius, from the loudest slice, served all. Four loud floats made it about 20 times the other slices' spread.
- A captured column could state any spread, and so widened every radius to about 900 times what honest inputs called for.

## Rare inputs against liars

Within one step, a rare large input and a lie look the same. These rules were reasoned through:

| The radius follows | Fault |
|---|---|
| the mean square of the inputs | liars set it |
| the mean square of the inputs as clipped | a radius of k spreads grows only where k^2 p > 1 for a share p of large inputs. To resist 15% of liars, it must collapse for any rarer class |
| the mean square, if many members were clipped lately | ordinary heavy tails turn that on, and then liars set it |

What differs is who sends them. Every honest member has rare batches, while liars are always the same few. So the ledger keeps a mean square for
each member, and caps the loudest third at the next one. That takes the lengths of single inputs, which the owner's sweep finds anyway. A
sample of 48 members keeps them to 96 bytes a slice.

Excess loss over the unclipped mean, for logistic regression with batches of 16, over 800 steps and 3 seeds in one process, with 4 and 16 peers:

| Positives | 1% | 0.3% | 0.1% | 0.03% | 0.01% |
|---|---|---|---|---|---|
| the median member, clipped at the radius (527e9d9) | 0.2%, 0.1% | 2.2%, 1.8% | 4.2%, 6.6% | 75%, 106% | |
| clipped at 1.25 times that member's farthest input | -0.1%, 0.0% | 0.1%, 0.0% | -0.2%, 0.0% | 71%, 87% | |
| **the loudest third capped, clipped at the farthest input that counts** | 0.0%, 0.0% | 0.0%, 0.0% | -0.3%, 0.0% | 30%, 0.6% | 23%, 67% |

A radius of at most 3 spreads must cut any class rarer than one batch in nine. But the promise is about the slice, and the final projection
keeps it. So inputs are clipped at a *reach* of up to 8 radii where honest inputs have lately gone that far. There a lie moves a slice as far as one
rare batch does. Once a third of the members see no such batch in 128 steps, the class is lost again.

The radius is 2 spreads where tails are light. At a flat 2.8, the spread of a single step of four loud floats would often be under a third of it.
A mean that forgets gradually would remember the first steps' large gradients for a thousand steps, so the rule keeps two periods and drops the rest.

## Why 0.03% positives still cost

With batches of 16, one in 210 holds a positive. The same problem in one process, with the product's radius rule and clipping, AdamW at 0.05, 800 steps and 5 seeds.
Each cell is the mean excess loss over the unclipped mean:

| Peers | The rule | Its worst seed | No member doubted | No projection | Neither |
|---|---|---|---|---|---|
| 4 | 18% | 33% | 6.6% | 12% | 0.7% |
| 8 | 11% | 33% | 1.1% | 8.4% | 0.0% |
| 16 | 3.0% | 8% | 0.0% | 2.8% | 0.0% |
| 40 | 1.2% | 6% | 0.0% | 1.2% | 0.0% |

There are two causes, and both are the protection itself. Over half of the members see no positive in a period, so those who do can all fall in the loudest third, which must not set the radius.
And one rare input among four moves the mean by 3.6 spreads, where the projection allows 1.4. A longer memory could help the first, but would keep a radius wide for liars after the gradients have
shrunk, and the second would remain. We changed nothing. A larger batch cures it: with 64, 128 and 256 examples, four peers lose 1.1%, 0.3% and 0.0%.

## No median in the clipping

Without the median, liars pull with the whole radius even where honest inputs agree closely. With 18 of 120 peers flipping signs, two passes shifted a
slice by up to 0.235 of the radius, against an aim of 0.2. Cutting offsets to the radius *less the centre's length*, over three passes, meets the
aim. It costs a rare input nothing, since that lies on the line through the centre. In absolute terms a lie still goes further than before: the
limit was 1.5 median distances, and is now 2 spreads, or 1.5 gradients where those are longer.

Dividing that remainder by the root of a tile's size cut honest tiles wherever signal and noise were alike. In a calm simulated swarm of 40, a slice then
took 3.4 sweeps on average, and a tile 1.5. Accepting the plain mean when its cuts are negligible brought the slice to 2.5. Limiting a tile by
the lesser of the remainder and its share of the whole radius brought it to 1.0, and a tile takes 1.3.

## No column sets its own bound

Making the report provable would not help. It could ride in the tiles' bytes, but a captured column can name any tiles. So a column's word is taken
freely only for narrowing. For widening it counts up to 1.25 times the median slice's demand, or 1.25 times the radius that the layout began with.
A slice that was refused more gets it if the next layout's column, measuring afresh, asks for it too. Two captures in a row have odds under 10^-8.

With audits off and 15% of peers sending gradients times -1,000, among 8 and 20 simulated peers, the radius was typically 2.0 and at most 2.24
times the honest inputs' spread over its window. Without attackers those figures were 1.9 and 2.27.

With a hostile majority in one column of a simulated swarm of 64, the radius rose to 1.2 times the first. With four loud floats among ten real
peers, the quiet slices' radii were 2.1 spreads from step 11 on. The loud slice had 1.0 to 1.8, since it must wait a layout for its full radius.

A captured column can still keep its radius from falling while the others' do. Tying it to them would starve a slice whose running statistics stay
loud while the gradients shrink.

## Wrong guesses

- That the slice's own length should widen the radius at once, as it used to. Among four peers, one rare input then lifted it to 3.7 spreads.
  The rule now uses an estimate of the true gradient's length, from which the inputs' noise is taken out.
- That a floor of 1/10,000 of the first radius was low enough. Running statistics can make the first radius a million times a quiet slice's.
