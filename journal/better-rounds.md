# Teaching more with each round

The code is `tasks/rounds/local_optimizer.py`, behind `tuned_rounds`. All figures are held-out losses from one seed.

## The problem

Five crews in rounds taught what 2.2 to 2.4 machines would, and format 7 had cut them to four. An earlier study of a tiny model with 32 trainers proposed three free changes: a rate that rises within a round, a longer last step, and evening out the rows of the mean.

## A stand-in

We searched on a compiled PyTorch copy of the rounds: a Llama of width 96 with two layers and 2,048 tokens of vocabulary, and five crews that each take 640 local steps of 512 tokens. Two seeds differed by 0.01. One tuned machine reaches 3.54, 3.28, 3.14 and 3.04 on 1.56, 2.5, 3.75 and 5 times a crew's tokens, so 0.03 is about 7% of the tokens.

| One change to 20 rounds of 32, which reach 3.446 | Loss |
|---|---|
| The last step five times as long | 3.415 |
| The rate rises from 0.4 to 1.6 times itself | 3.418 |
| The mean's rows are evened out | 3.418 |
| No rounding, in place of 2 bits | 3.403 |
| Those four together | 3.322 |
| Weight decay of 0.02 in place of 0.1 | 3.432 |
| *Not stateless:* each crew keeps its second moments; and its momentum too | 3.371; 3.339 |
| Second moments begin at a hundredth: for the embedding; for the head | 3.471; 3.764 |
| They begin in proportion to each token's count: in the round; in all the data | 3.446; 3.400 |
| **They stay in proportion to its count in the round** | **3.383** |
| Twice the batch in half the local steps | 3.521 |
| Each local step's rows are evened out | 3.438 |

**Most of what a round loses by having no past is the second moments of the embedding and the head.** We had expected the momentum. Those moments mostly say how common each token is, and a round can count that in its own data before it begins. So each row's moment is its token's share, with four uses added to each count, times the table's mean square so far. That needs no state, and saves the memory of two tables. Letting each value's own squares join in lost the whole gain, probably because a rare token's one large gradient then divides itself.

| From the combination, in 40 rounds of 16, which reaches 3.232 | Loss |
|---|---|
| Without the counts | 3.281 |
| With 2 bits | 3.291 |
| With weight decay of 0.1 | 3.261 |
| Without the longer last step | 3.250 |
| Without the rise, which is from 0.7 to 1.3 | 3.246 |
| The schedule ends at zero, as in the product; at a fifth. The combination ends at a tenth | 3.243; 3.245 |
| With the mean's rows evened out | 3.199 |
| An outer rate of 1.25 | 3.284 |
| 80 rounds of 8, with the same last step | 3.256 |

In 20 rounds, these gained under 0.015 or lost: an outer momentum that rises or fades, half orthogonalizing the mean, other rates for the head or the vectors, an inner momentum of 0.7 or 0.9, and three iterations of Muon. A schedule that falls by a power of 0.7 gained 0.027, and was not built. Evening out each local step's rows, or ending at a tenth, gained one machine under 0.01, so the rival has neither.

## In the product

`journal/replay.py` uses the real arithmetic, rounding and slices.

| Model | Crews, rounds and local steps | Before | Tuned, ending at a tenth | **Tuned, ending at zero** |
|---|---|---|---|---|
| The Llama of 4M | 5, 40, 25 | | 2.604 | 2.652 in [a race](worth.md#the-races-with-crews) of 32 rounds of 32 |
| GPT-2 of width 64, with 50,257 tied rows | 3, 20, 16 | 3.229 | 3.136 | |
| `text` | 5, 20, 48 | 1.301 | 1.321 | **1.293** |
| `text` | 1, 30, 48 | **1.392** | 1.434 | 1.416 |

- One machine needs 3,100 batches for the Llama's 2.604. That is 3.1 machines for five crews. **The race, with the final settings, had 2.7, where format 6's had 2.4** on other held-out text. The race's rounds were longer, ended at zero and lacked four of 160, and we have not told those causes apart. A rate of 0.02 for the tables gave 2.602.
- **Ending the schedule at a tenth was a wrong guess,** which we landed before we had tried `text`. It gains the stand-in 2% of its tokens, and costs `text` a third.
- On `text`, 0.065 is twice the tokens, so tuning gains it only a tenth. Without the longer last step it reached 1.296, and without the counts 1.308.
- A lone crew loses, since nothing averages its noise. So a run gets tuned rounds only with three or more in a step. Two were not measured.

## Does protection cost anything?

The same replay with `--unprotected` takes the plain mean at 8 bits, with no radius.

| `text` | Protected | Unprotected |
|---|---|---|
| Tuned rounds | 1.293 | 1.291 |
| The same, ending at a tenth | 1.321 | 1.304 |
| 300 single steps of Muon, with 15 batches in each | 1.304 | 1.304 |

The second row's gap is unexplained, and that schedule is gone. [Smaller runs](slices.md#a-language-model-muon-and-rounds) with three seeds found no cost either.

## What was not built

- **Evening out the mean's rows** still gains 7% of the tokens. It belongs in the outer step, where it would need whole matrices and could triple what a forged slice does to a quiet row. Done by each crew, it lost 0.04.
- **Choosing a larger batch.** Twice the batch spares a sixth of the Llama's time, since Muon runs half as often, and cost the tuned stand-in 7% of its tokens. The forecast's model puts that cost at 13% for the Llama. So `init` still only joins batches up to 1,024 tokens.
- Nothing here was tried on a fine-tune, on more than 16 crews, or on a model of over 4M parameters.
