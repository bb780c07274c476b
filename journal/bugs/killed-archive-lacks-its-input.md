# A killed archive lacked an input of its own that had counted

**Found by** the promise checker's trial of rounds, in one full CI.

**How it showed.** The records ended with "the archives lack part of step 4". Peer 1 was killed just after it had computed that step. Its disk held its input to the first column, but not to the second.

**Cause.** Where few train, a trainer sent its word while its inputs were still in the disk's queue. Its checkers have the same bytes and pass them on, so the word alone makes them count. The model and the ledger were right.

**Fix.** An archive sends its word once the disk has all its inputs, as an owner does with its tile. Other peers write none, and do not wait.

**Test.** `test_an_archive_holds_each_input_of_its_own_that_counts_although_it_is_killed_as_it_sends_it` in `tests/faults/test_few_train.py` failed with the same error.
