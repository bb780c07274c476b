# An endless sampler made `init` hang and fill the memory

Found by an independent test of the fixes to the connectors. With a sampler that has a length but reshuffles for ever, `init` printed nothing and held 2 GB after 16 s.

**Cause.** The fix in [bugs/sampler-first-batch.md](sampler-first-batch.md) listed a sampler's batches to their end. Validation always had.

**Fix.** Both read at most twice the loader's length. Stopping at the length itself would never train on the last batches of a sampler that underestimates it.

**A length that is far too short.** A sampler that yields over twice its length, always in one order, is read only for the script's epochs, and at most 32 lengths. One that shuffles only its first rows is read for two lengths. Both lost the rest. `init` now reads on for eight passes over the data, and refuses a sampler by name if it ends there with rows that eight more epochs do not reach either. Reading further at each draw would have slowed every endless sampler. See `test_a_sampler_whose_last_rows_lie_far_beyond_its_length_is_refused` and the next. Validation read two lengths at most, until [a later fix](wrapped-sampler.md).

**A huge length.** One that also claimed a length such as `sys.maxsize` still filled the memory. A sampler that must be listed is now refused by name if it claims over 2^20 batches, and more than it has examples.

**Test.** `test_a_sampler_that_never_ends_trains_and_validates` and `test_a_sampler_that_claims_a_huge_length_is_refused_unread` in `tests/tasks/test_script_like_pytorch.py`.

**A regression,** found by an independent test: the search for a sampler's end read eight passes, and filled the memory with 10^8 rows. It now stops at about four million rows, so a longer sampler that understates its length is taken for endless. `test_founding_reads_a_bounded_part_of_an_endless_sampler_over_a_huge_data_set` shows it.

**Later.** [A new run accepts only PyTorch's own samplers](long-sampler.md), so the two tests of founding with such a sampler were deleted. The others now cover stored runs.
