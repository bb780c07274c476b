# A successor that cuts the same files anew takes all epochs again

**Found by** reading, and shown by an independent test of successors.

**How it showed.** A run took 2 epochs. Its successor had `epochs = 3` and another seed, and each batch was learnt 5 times.

**Cause.** A run knows its data by its batches and its seed. With another seed or another `batch`, the same files pass for new data, whose epochs count from the successor's start.

**Fix.** A successor by `epochs` of a run by `epochs` must keep its seed, and a built-in task's `batch` and `context`, or give `steps`. Carrying the place over is not possible, since the batches hold other records. A built-in task with new files is refused as well if it also changes one of these.

**Test.** `test_a_successor_with_another_seed_does_not_take_its_epochs_again`, and its twin for another batch.

**Custom tasks.** New code that cut the same files in another way still began its epochs again. We had thought that the run file would need a digest of the files. But the old module stays installed, so the founder lets it cut the named files. If that gives the run's batches, the successor is refused unless it gives `steps`. This also serves stored runs, and costs a second cutting whenever both the code and the batches change. The test is `test_a_custom_task_that_cuts_its_files_anew_does_not_take_its_epochs_again`.

**Scripts without files.** Two of those always counted as having the same data, so new rows lost the epochs that the old ones had taken. The founder now compares up to 256 training rows of both, and refuses `epochs` if they differ. A changed transform counts as other rows. The test is `test_a_script_without_files_that_makes_other_rows_does_not_skip_their_epochs`.
