# A tie or a large feature got honest machines convicted in float64

**Found by** an independent test of [the one check](../one-check.md). A review of 0.3.0 lists what remained as Z19.

**How it showed.** We compared 40 gradients of each of nine small models on three kinds of processor. In three models a judge was sure of a root that another honest machine did not get, which marks that machine and then bans it.

| Model | Such roots | The largest difference |
|---|---|---|
| BatchNorm and ReLU on a feature that is the same in all rows | 8 of 40 | 1e-2 |
| A depthwise convolution behind a dead channel, with BatchNorm and ReLU | 11 | 6e-2 |
| A linear layer and BatchNorm on features near 2,000 | 21 | 6e-10 |

Max pooling, dropout, a router, attention and an LSTM showed none. `init` compares one gradient with an old processor's, so it would have caught most runs of the first two, but not a tie in a rare batch, such as a value that equals its batch's mean.

**Cause.** A judge's margin was a constant, but a batch can blow rounding errors up without any bound.

**Fix.** A judge measures that (`tasks/shaking.py`). It computes the batch twice more, with the terms of each sum changed by up to 2^-43, and allows 16 times the largest change. All three counts are then 0. `init` makes a task plain if three batches in a row change too much.
One shake was not enough, since it leaves a single tie as it is half of the time. A factor of 4 was too tight: a true zero stays one for any terms, so shaking only draws its rounding error anew.

**Limit.** Format 7 has no judges, and so no margin. `init` still shakes a task, and refuses float64 if over a quarter of its batches blow errors up. Below that share, a machine that is unlike its crew signs another root now and then, and is suspended. After the second time it [only votes](../convictions.md), and so is not banned. With a tie in one batch of twelve, 2 of 100 roots differed between two kinds of processor. Refusing a far smaller share would turn such machines away when they join instead, but it was not tried on real scripts. Only PyTorch's operators are shaken, so `init` misses the ties of a `Task` that declares `in_float64` itself. The strict expected failure `test_unlike_machines_sign_one_root_despite_a_tie_in_a_numpy_task` shows that such machines sign different roots.

A margin cannot come back. The ledger sees only two roots, and an honest machine's tie looks there exactly like a lie. A rule that spared the one would let liars spoil a job at every try for nothing. No wrong gradient counts, and the machine keeps its vote. Exact arithmetic has no ties, and `init` chooses it wherever it can.

**Test.** `test_unlike_machines_agree_on_every_batch_that_does_not_blow_rounding_errors_up` in `tests/tasks/test_float64.py`.

## A plain task in NumPy

NumPy computes in float64 by itself. Such a task is plain unless it says so, and its 18 references had the same float32 bytes on an old processor, so `join` admitted that. A plain task has no grain and no doubt, and without a grain [28 of 360 gradients differed](../one-check.md#the-options).
A plain task's references now end with a digest of NumPy's own products and functions in float64. It does not cover another library's.

**Test.** `test_another_processor_is_turned_away_from_a_plain_task_whose_first_gradients_hide_it`.
