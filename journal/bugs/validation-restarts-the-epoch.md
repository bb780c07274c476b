# Another held-out file began the epoch again

**Found by** an independent test of the operator's tools (J4), on 00a47b9d.

**How it showed.** In a run of one epoch, 633 of 1,562 batches were never used and as many twice, although `amend` had said that the batches were the same.

**Cause.** "The same data" meant the same dataset to a successor and to the count of epochs, but all the same files to the ledger. A successor of a task without a dataset always counted as the same.

**Fix.** `TaskSpec.has_batches_of` is the one definition. From revision 2, the same batches keep their hands and their place. At revision 1, `amend` refuses such a file.

**Cost.** That refusal. The shuffle buffer still starts small again after any new file, which loses no batch.

**Test.** `test_other_held_out_data_keeps_the_place_in_the_epoch_from_revision_2` in `tests/faults/test_amendments.py`, and `test_other_held_out_data_is_refused_where_it_would_begin_the_epoch_again`.
