# A very long sampler still filled the memory

Found by an independent test of the clients. After [bugs/endless-sampler.md](endless-sampler.md), `init` still reached 2 GB without a word in two cases.

**Cause.** A `RandomSampler` of 10^10 examples is never listed, so its length was not checked, but its scheduler was recorded for every batch. And a script's own sampler of a million batches was listed twice over for each gradient.

**Fix.** The first is refused by name if it has a scheduler. A listing now stops after at least 64 passes' worth of examples and 32,768, once its first half has held every row. If that has not happened after about 4 million examples, `init` refuses the sampler by name.

**Weights that change late (Z12).** A sampler that changed its weights only after so many passes trained with its first ones, as a review of the known bugs noted. That cannot be known without reading it all, so `init` now refuses any sampler that it would cut short, and says to raise `epochs` instead. A stored run and its successors list as they did, while the code stays the same.

One that favours rows by its `set_epoch` had the like fault, since peers name epochs up to a million. `init` now counts the rows of twelve of the script's epochs and of thirteen far ones, and refuses a difference beyond chance.

It then counts the script's other epochs for three seconds, and refuses one that is four times further off.

**What lost.** With one limit for all epochs, simulated sound samplers with few draws were refused up to 73 times in 200 at 500 epochs. With four times the limit, one in 6,000 was. To give the sampler only the script's own epochs was not built: a run that is longer than its script would never see the rows of further epochs.

**Open.** A slight shift, or one in an epoch that there was no time for, can pass, and the run then weighs rows otherwise than the script. The first twelve epochs also refuse some sound samplers that make a few dozen draws or fewer in an epoch: up to 17 of 200 simulated ones. An independent test of scripts met that with 32 draws by very skewed weights, which 0.3.0 accepted.
`test_so_is_one_that_draws_with_replacement` and one case of `test_no_epoch_of_many_stands_out_by_chance` in `tests/tasks/test_script_over_time.py` are strict expected failures.

**Tests.** Those of samplers in `tests/tasks/test_script_over_time.py`, `test_a_huge_random_sampler_is_refused_only_with_a_scheduler` and the three named `test_a_long_sampler_*` in `tests/tasks/test_script_like_pytorch.py`.
