# A successor that cuts the same files anew takes all epochs again

**Found by** reading, and shown by an independent test of successors.

**How it showed.** A run took 2 epochs. Its successor had `epochs = 3` and another seed, and each batch was learnt 5 times.

**Cause.** A run knows its data by its batches and its seed. With another seed or another `batch`, the same files pass for new data, whose epochs count from the successor's start.

**Fix.** A successor by `epochs` of a run by `epochs` must keep its seed, and a built-in task's `batch` and `context`, or give `steps`. Carrying the place over is not possible, since the batches hold other records. A built-in task with new files is refused as well if it also changes one of these.

**Test.** `test_a_successor_with_another_seed_does_not_take_its_epochs_again`, and its twin for another batch.

**Open.** A custom task whose new code cuts the same files in another way still begins its epochs again, and `init` says only that the data is new. The run file would have to record a digest of the files, which was not tried. `test_a_custom_task_that_cuts_its_files_anew_does_not_take_its_epochs_again` is a strict expected failure.
