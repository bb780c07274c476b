# A model that reads ahead passed `init`

**Found by** an independent test of training.

**How it showed.** A tiny CPM-Ant was accepted, although its early scores change by 13% with later tokens.

**Cause.** The probe had rows of two tokens, in which that model does not read ahead.

**Fix.** It now also tries rows of eight. The same report named ProphetNet, whose early scores did not change in either probe.

**Test.** `test_a_model_that_reads_ahead_only_in_longer_rows_is_refused`.
