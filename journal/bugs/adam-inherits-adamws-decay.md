# Adam and SGD got AdamW's weight decay as a penalty

**Found by** an independent test of users' models and data.

**How it showed.** With `name = "adam"`, a small Llama stalled at a loss of 2.66. It reached 1.86 with AdamW, or with no decay.

**Cause.** The name was laid over the task's settings for AdamW. Adam and SGD add the decay to the gradient, where 0.1 times a weight outweighs it.

**Fix.** Their default is no decay, as in PyTorch. A script whose AdamW has a decay is refused until the file gives one. A stored run keeps the decay that it has.

**Test.** `test_the_decay_of_adamw_becomes_no_penalty_unless_the_run_began_with_it`.
