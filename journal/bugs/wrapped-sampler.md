# A wrapped sampler lost the other devices' rows, and validation lost more

**How it showed.** A sampler passed on a `DistributedSampler` for two devices, and the run trained on 128 of 256 rows. The held-out loss covered only one device's rows even without a wrapper, and only two lengths of a sampler that understated its length.

**Cause.** Only the batch sampler and its `sampler` got an epoch and a rank, and only in training.

**Fix.** Every sampler within a loader gets them, under the usual names for a rank. Validation reads each rank in turn, to the sampler's end. No list of names is complete, so `init` also says how many rows eight epochs never reach. It does not refuse that, since a `SubsetRandomSampler` leaves rows out on purpose.

**A regression.** That count printed each index, which is slow for a tensor. With a `SubsetRandomSampler` over a `randperm` of 50,000 rows, `init` took 39 s in place of 18. It now prints the number, and took 25 s.

**Open.** It says nothing while later epochs still find new rows, or of a listed sampler over more than 524,288 rows (Z12). A large data set whose sampler keeps its rank under an unknown name so loses the other devices' rows without a word. No fix was tried.
`test_init_says_so_for_a_large_data_set_too` in `tests/tasks/test_script_like_pytorch.py` is a strict expected failure.

**Tests.** `test_every_devices_rows_are_trained_on_however_the_sampler_is_wrapped` and the next two in `tests/tasks/test_script_like_pytorch.py`.
