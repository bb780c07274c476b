# Which tasks may train in rounds?

Any exact task could ask for `local_steps`, and one sentence in the manual warned that [a long tail of classes is learnt slowly](bugs/adam-in-rounds.md). Such a run exited with 0 and a poor model. Two fixes were open: `init` could race a few rounds against single steps and refuse the loser, or it could refuse rounds wherever they have not been measured.

## A race cannot tell

Four trainers took rounds of 8 local AdamW steps, with the plain mean as the outer step. PyTorch's Adam took single steps on the same batches. The classifiers are those of `tests/tasks/test_moments_in_rounds.py`, with 300 classes whose shares fall as 1/n. Each cell is the held-out loss of the rounds over that of single steps, as the median of three seeds, which differ by 4% at most.

| Task and rate | After 2 rounds | 5 | 10 | 20 | 40 | 80 |
|---|--:|--:|--:|--:|--:|--:|
| Softmax, 0.02 | 1.10 | 1.24 | 1.65 | 3.02 | 8.35 | **19.3** |
| Softmax, 0.002 | 1.00 | 1.00 | 1.01 | 1.06 | 1.10 | **1.36** |
| Sigmoids, 0.02 | 0.98 | 0.90 | 0.70 | 0.29 | 0.40 | 0.58 |
| `synthetic`, 0.02 | 1.08 | 1.22 | 1.24 | 0.84 | 0.78 | 0.80 |
| `synthetic`, 0.002 | 1.01 | 1.02 | 1.04 | 1.07 | 1.11 | 1.13 |

After five rounds, the task that ends 19 times worse looks just like the one that ends a fifth better. At the lower rate it looks better than `synthetic` for 40 rounds. The harm comes late, because rare classes matter only once the common ones are learnt. So a race would have to be most of the run. An [earlier trial](moments-in-rounds.md) of up to 40 s at `init` failed for the same reason. In another simulation, trainers that kept their moments between rounds still ended at 0.09, against PyTorch's 0.02.

## The built-in tasks keep their rounds

`synthetic` learns about as well in rounds, as the table shows. Language models from scratch and whole fine-tunes [had been measured](../docs/results.md#local-rounds). LoRA had not, and its many rare tokens made us suspect it.

`benchmarks/local_rounds.py` fine-tuned Pythia-14M on Tiny Shakespeare, with the default LoRA and three trainers of 512 tokens. Single steps had 8 bits and rounds 2. The held-out loss began at 4.978. The seed is 0 unless noted.

| Rate | 120 single steps | 15 rounds of 8, on as many tokens | 30 rounds, on twice as many |
|---|--:|--:|--:|
| 0.0003, the default | 4.430 | 4.487 | 4.393 |
| The same, seeds 1 and 2 | 4.424, 4.426 | 4.481, 4.487 | |
| 0.001 | **4.325** | **4.374** | **4.296** |
| 0.003 | 4.336 | 4.378 | |
| 0.01 | 4.665 | 4.778 | |

Up to the best rate, rounds get nine tenths of the gain from an eighth of the exchanges, and they want the same rate. With twice the tokens they are ahead. That is the cost that the manual already states, and no collapse. LoRA trains no row for a token, which may be why. So every `hf` task may still ask for rounds, and `init` still does not choose them for a fine-tune. No larger model was tried with LoRA.

## The choice

`init` and `local` refuse `local_steps` above 1 for a script or a custom task, before they read any data. That deleted founding's search for unlike rows. A run that already has rounds is not asked again, and its successors inherit the rows that its founding found.

The outside checks in `tests/promises` need rounds of a task whose gradients they can compute themselves, through the ordinary commands. So a factory can say that it only tests the protocol. A script cannot.

**Cost.** A custom task that learns well in rounds, like the sigmoids above, loses them too. We found no way to tell it from the others.
