# An endless sampler made `init` hang and fill the memory

Found by an independent test of the fixes to the connectors. With a sampler that has a length but reshuffles for ever, `init` printed nothing and held 2 GB after 16 s.

**Cause.** The fix in [bug-sampler-first-batch.md](bug-sampler-first-batch.md) listed a sampler's batches to their end. Validation always had.

**Fix.** Both read at most twice the loader's length. Stopping at the length itself, as the finder suggested, would never train on the last batches of a sampler that underestimates it.

**Limits.** A sampler that yields over twice its length loses the rest. An endless one that also claims a huge length, such as `sys.maxsize`, still fills the memory.

**Test.** `test_a_sampler_that_never_ends_trains_and_validates` in `tests/tasks/test_script_like_pytorch.py`.
