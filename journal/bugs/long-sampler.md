# A very long sampler still filled the memory

Found by an independent test of the clients. After [bugs/endless-sampler.md](endless-sampler.md), `init` still reached 2 GB without a word in two cases.

**Cause.** A `RandomSampler` of 10^10 examples is never listed, so its length was not checked, but its scheduler was recorded for every batch. And a script's own sampler of a million batches was listed twice over for each gradient.

**Fix.** The first is refused by name if it has a scheduler. A listing now stops after at least 64 passes' worth of examples and 32,768, once its first half has held every row. If that has not happened after about 4 million examples, `init` refuses the sampler by name.

**Weights that change late (Z12).** A sampler that changed its weights only after so many passes trained with its first ones, as a review of the known bugs noted. That cannot be known without reading it all, so `init` now refuses any sampler that it would cut short, and says to raise `epochs` instead. A stored run and its successors list as they did, while the code stays the same.

One that favours rows by its `set_epoch` had the like fault, since peers name epochs up to a million. `init` now counts the rows of twelve of the script's epochs and of thirteen far ones, and refuses a difference beyond chance.

It then counts the script's other epochs for three seconds, and refuses one that is four times further off.

**What lost.** With one limit for all epochs, simulated sound samplers with few draws were refused up to 73 times in 200 at 500 epochs. With four times the limit, one in 6,000 was. To give the sampler only the script's own epochs was not built: a run that is longer than its script would never see the rows of further epochs.

**The last fix.** A slight shift, or one in an epoch that there was no time for, still passed. The counts also refused up to 17 of 200 sound samplers that make few draws. No sample of epochs can settle this, so [a new run accepts only PyTorch's own samplers and fixed lists](../loop-test.md), and the counting is deleted. A stored run lists its sampler as before.

**Tests.** `test_a_sampler_of_the_scripts_own_is_refused` in `tests/tasks/test_script_over_time.py`, and those that use the fixture `stored` in `tests/tasks/test_script_like_pytorch.py`.
