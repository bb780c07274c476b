# After new data, no volunteer could restart without the organizer

**Found by** an independent test of the operator's tools (J2).

**How it showed.** An amendment replaced the data, and the organizer left. Each volunteer that restarted then waited for training data for good.

**Cause.** Each start tests the machine on batches of the run's first data. A peer kept those only if it had fetched them singly. Within a shard, they went with it.

**Fix.** The shelf notes all that the task reads until the test has passed, and until then lets none of the first data go. Before it deletes a shard, it saves such batches as files of their own.
Every member serves them, so newcomers and members with new disks are tested too. The held-out files of other earlier data, which used to outrank the present shards, now give way.

**Cost.** A run with new data needs room for three more batches.

**Test.** `test_what_a_machine_is_tested_on_outlives_new_data_and_nothing_else_does` in `tests/node/test_shelf.py`.
