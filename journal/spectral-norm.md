# Why a model with spectral norm ended below PyTorch's loss

An independent test of models saw a loss of 0.33 after 30 steps, where PyTorch had 0.366, with spectral norm on the last layer.

The task's own gradients and buffer steps gave PyTorch's loss. Noise of 2% did not explain the gap, nor did a far wider clipping radius close it.
The cause is that [a buffer changes its sign a step or two late](rounding.md#running-statistics-and-moments), which delays the power iteration while its vectors turn.
PyTorch with that one rule added gives the swarm's loss, and the gap does not last:

| Loss | At step 30 | Mean of steps 51 to 150 | Mean of steps 501 to 1,000 |
|---|---|---|---|
| PyTorch | 0.3658 | 0.1994 | 0.0602 |
| With the rule | 0.3327 | 0.1989 | 0.0602 |

The rule keeps variances positive, so it stays. Founding now refuses spectral norm, and [the bug](bugs/spectral-norm-lags.md) has a test.
