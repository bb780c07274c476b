# A member that lacked its own batch stopped applying steps

**Found by** an independent test of links and streamed data (Y2).

**How it showed.** With the source offline, members froze one by one. So did one whose only copy of a shard was damaged.

**Cause.** The loader held back others' gradients until their batches had come, but not a member's own. That one waited on the thread that also applies steps.
The loader also took a damaged shard for held, and over 16 single batches pushed each other out of memory before they were read.

**Fix.** Before any gradient, the shelf reads and checks its batches, and holds them in memory until the job has ended. The job waits outside the model's queue for those that are lacking.

**Cost.** One more job for each gradient on a dataset, and the memory for the batches of all queued gradients.

**Test.** `test_a_member_without_its_batch_computes_nothing_and_goes_on_applying_steps` in `tests/protocol/test_streaming.py`, and `test_batches_stay_in_memory_until_their_jobs_have_read_them` in `tests/node/test_shelf.py`.
