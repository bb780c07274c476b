# After an early amendment, `export`, `amend` and `init --from` called sound folders false

Found by an independent check of a recorded load. It took an amendment of `step_batches` within a run's first 32 blocks.

**Cause.** Once a reader knew of the amendment, it replayed the first blocks under the amended settings, and got other states. Later on a cached state hid that.

**Fix.** It begins with the run as it was founded.

**Test.** `test_a_ledger_is_read_from_the_founded_run_again_after_its_amendments_are_known` in `tests/released/test_format7.py`.
