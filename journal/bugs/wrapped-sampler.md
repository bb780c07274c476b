# A wrapped sampler lost the other devices' rows, and validation lost more

**How it showed.** A sampler passed on a `DistributedSampler` for two devices, and the run trained on 128 of 256 rows. The held-out loss covered only one device's rows even without a wrapper, and only two lengths of a sampler that understated its length.

**Cause.** Only the batch sampler and its `sampler` got an epoch and a rank, and only in training.

**Fix.** Every sampler within a loader gets them, under the usual names for a rank. Validation reads each rank in turn, to the sampler's end. No list of names is complete, so `init` also says how many rows eight epochs never reach. It does not refuse that, since a `SubsetRandomSampler` leaves rows out on purpose.

**A regression.** That count printed each index, which is slow for a tensor. With a `SubsetRandomSampler` over a `randperm` of 50,000 rows, `init` took 39 s in place of 18. It now prints the number, and took 25 s.

**A large data set (Z12)** got no count beyond 524,288 rows. Now it does, in a sorted array of hashes, except under torch's own `SubsetRandomSampler` and `DistributedSampler`, which leave rows out only when asked to. For a sampler over half of 5 million rows that costs `init` 10 s. With an endless sampler over 600,000 rows, an independent test of the fixes took 137 s to found, train and export, in place of 51 s.

**Limits of the fix.** It says nothing while later epochs still find new rows. A rank under an unknown name is reported and not mended: the run trains on the rows that the script reaches without a launcher.

**Tests.** `test_every_devices_rows_are_trained_on_however_the_sampler_is_wrapped` and the next three in `tests/tasks/test_script_like_pytorch.py`.
