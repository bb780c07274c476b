# A veto at an epoch's end lost some batches and doubled others

**Found by** reading `batches.strike_off`, and then by counting every batch of a simulated run with liars.

**Cause.** When the hands have too few batches for a step, the rest come from the next epoch. The ledger struck off so many from that epoch's start. But a trainer that was put out of the step left gaps among them. So its batches were never used in that epoch, and as many others twice.

**Fix.** They are struck off by their numbers.

**Test.** `test_few_trainers_use_all_that_is_dealt_despite_liars_and_a_crash`, which also counts the batches that trainers leave over.
