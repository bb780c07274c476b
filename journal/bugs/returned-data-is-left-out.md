# A run by steps left out batches whose data had long been back (RC1)

**Found by** an independent check of a recorded load against the promises.

**How it showed.** The organizer was away for 28 steps. The run ended some 30 steps after every member had all the data, with 19 batches left out and exit code 2.

**Cause.** Retries waited up to 256 steps, whatever happened meanwhile.

**Fix.** From revision 2 a retry is due when a source announces itself, and whenever the remaining steps have halved. Only sources count, since each retry that is in vain can cost a try. Data that stays away costs about one more try for each halving.

**Test.** `test_a_run_by_steps_learns_the_batches_whose_data_is_back_before_its_end` and `test_missing_batches_are_dealt_again_when_a_source_returns_and_for_nobody_else`.
