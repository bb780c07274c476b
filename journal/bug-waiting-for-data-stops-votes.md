# A peer that waits for data does not vote

**Found by** the project's own records (K42), in [streaming-data.md](streaming-data.md).

**How it showed.** By reading.

**Cause.** The wait holds the thread that also applies steps.

**Open.** It still shows in the simulator. One of seven peers, whose gradient waited from step 2 on, stayed at that step and sent no vote in steps 7 to 12, with each of six seeds.
Batches of a dataset are not affected, since a gradient begins only once its batch is there.

No fix has been tried. The likely one is to abandon the gradient when a file is missing, and to build the task anew once the file has come, as is done after damage. A cache that the task had half filled would go with it.

**Test.** `test_a_peer_whose_task_waits_for_a_file_goes_on_voting` in `tests/faults/test_delays.py` is expected to fail. The simulator cannot block a thread, so the test holds the gradient's job in its queue.
It shows what the wait costs, and does not run `Shelf._await`. A fix there needs a test with real processes in its place.
