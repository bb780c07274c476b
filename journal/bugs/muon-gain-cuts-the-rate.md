# With `muon_gain`, the same file later meant a fifth of the rate

**Found by** an independent test of the operator's tools (J10), on 00a47b9d.

**How it showed.** In rounds of `hf` from scratch, an edit of `steps` also took the rate from 0.015 to 0.003 and changed the schedule.

**Cause.** Such a run has one of two sets of defaults, and any unusual gain was taken for a sign of the plain set, even if the file had given it.

**Fix.** The set is the one that agrees best with the run on the keys that the file leaves out. A review had also seen `init --from` choose another `few_train` than `init` from one file, so a successor now keeps that choice.

**Cost.** A successor for other links must name `few_train` to change it.

**Test.** `test_an_amendment_a_successor_and_a_fresh_run_agree` in `tests/cli/test_amend_files.py`.
