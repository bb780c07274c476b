# An endless sampler made `init` hang and fill the memory

Found by an independent test of the fixes to the connectors. With a sampler that has a length but reshuffles for ever, `init` printed nothing and held 2 GB after 16 s.

**Cause.** The fix in [bug-sampler-first-batch.md](bug-sampler-first-batch.md) listed a sampler's batches to their end. Validation always had.

**Fix.** Both read at most twice the loader's length. Stopping at the length itself, as the finder suggested, would never train on the last batches of a sampler that underestimates it.

**Limits.** A sampler that yields over twice its length loses the rest.

**A huge length.** One that also claimed a length such as `sys.maxsize` still filled the memory. A sampler that must be listed is now refused by name if it claims over 2^20 batches, and more than it has examples.

**Test.** `test_a_sampler_that_never_ends_trains_and_validates` and `test_a_sampler_that_claims_a_huge_length_is_refused_unread` in `tests/tasks/test_script_like_pytorch.py`.
