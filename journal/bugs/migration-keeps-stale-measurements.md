# A migration kept what the founder had measured before the amendments

**Found by** an independent test of the operator's tools.

**How it showed.** A run in rounds whose rate had been amended refused every machine after its migration, for not reproducing the reference gradient. In a script whose data had been amended, a later amendment of only the rate cut 3,200 steps to 800.

**Cause.** A migration folds the amendments into the new run file. It kept the references unless the data was new, although a round's depend on the rate. It also kept the length that the script had given for the first data, which then passed for current.

**Fix.** The references stay only if no amendment has changed the task at all. A migrated script whose data has ever changed is asked again for its length, which also mends runs that have migrated already.

**Test.** `tests/released/test_amended_folders.py`.
