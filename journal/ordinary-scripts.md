# Ordinary scripts

A user who ported PyTorch's own examples met three walls. Adam with weight decay was refused, a list of batches raised
`AttributeError`, and a model with a fixed batch size failed on the part of a batch that a slow peer takes.

## Adam's weight decay

| Option | Verdict |
|---|---|
| Run it as AdamW | Wrong. In `test_script_ports.py` the two end more than half of their whole way apart |
| Add the penalty to each peer's gradient | Not built. `clip_norm` would then cover the penalty, which in PyTorch it does not. The penalty would also be quantized, and `[optimizer] weight_decay` would miss it |
| A third rule in the optimizer's kernel, named `"adam"` | Chosen. It ends within 2% of the way of PyTorch's loop, and no stored run has that name |

PyTorch skips a weight that has no gradient, and a swarm cannot. Adam divides the decay by the gradient's size, so a bound
in terms of the rate says nothing. Such a script is refused if over 2% of the trial batches miss a weight that decays.

## Batches that the script has made

A list becomes a loader whose rows are whole batches, so dealing needs no new case. The test against the loop must see
which batch the loop takes, and a list's `__iter__` cannot be replaced. So in that test's own process, each of the
script's names for the list gets a stand-in. A loop that indexes the list is refused, since it shows no epochs.

## A fixed batch size

Founding tries each part of a batch, from 1/8 to 7/8. If one fails where the whole batch works, the run's options get
`whole_batches`. A fallback at each gradient would have needed no option, but it would change what a stored run computes
for a rare batch. The price is that a slow peer saves no time by asking for a part.

One script with all three, on two real peers, ended at a held-out loss of 0.077. Its own loop ended at 0.066, 0.075 and
0.080 with three seeds, on half the swarm's total batch.
