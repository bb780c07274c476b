# A successor with a made-up ancestry discarded saved steps, or swapped the model

**Found by** an independent test of successors.

**How it showed.** Six members at step 200 followed a liar's successor that began at step 1, or at step 200 with other weights. They were told only that they could not check it.

**Cause.** A follower took the last kept step from its own run's entry in the lineage, and compared the model only if that was the successor's start. The liar named the run as a distant ancestor, with a step beyond the start.

**Fix.** `check_successor`, which migrations use too, refuses a lineage that names a run twice or whose steps ever fall. So a start at a step that the folder holds is always the kept step, and its model is compared.

**Not done.** Refusing a start beyond the end of a finished run would gain nothing, since a liar can invent a successor in between. A start at a step that the follower never saw is still taken on trust (Z46).

**Cost.** None.

**Test.** `test_no_made_up_ancestry_swaps_the_model_of_a_saved_step` in tests/cli/test_successor_claims.py.
