# A peer that waits for data does not vote

**Found by** the project's own records (K42), in [streaming-data.md](../streaming-data.md). A review of 0.3.0 lists what remained as Z31.

**How it showed.** By reading.

**Cause.** The wait holds the thread that also applies steps.

It also showed in the simulator. One of seven peers, whose gradient waited from step 2 on, stayed at that step and sent no vote in steps 7 to 12, with each of six seeds.
Batches of a dataset are not affected, since a gradient begins only once its batch is there.

**What failed.** Once a file was 2 s late, the wait raised an exception, the job went back into its queue, and the task was built anew.
That kept the peer voting, but it [got honest peers banned and ended volunteers](interrupted-tasks.md).

**Fix.** The call goes on waiting, and notices nothing. Once its file is 0.5 s late, the jobs that never call the task pass it on another thread: applying a step, and keeping parameters for a trial. The task's own threads may wait too.
The first such step copies the parameters and goes on in the copy, so the call still reads what it was given. The copy takes the room of the spare buffer, and no step is previewed meanwhile.
The call's job goes on only once the passing job has ended. A gradient of a step that is over is not sent, and an evaluation is reported for the step that it read.

**Cost.** One copy and one checksum of the parameters for each late file. A peer that maps its model has no spare, so its copy takes new room. An evaluation that steps have passed cannot become the run's best step, and evaluations that pile up are made once.

**Open.** A peer that must load a checkpoint, at a start or far behind, still waits for the call, since a load may need the task. A task that blocks on anything but the swarm's files is not passed.
A task in a process of its own was not tried. `test_a_peer_can_follow_the_run_while_its_task_waits_for_a_file` in `tests/node/test_workers.py` is a strict expected failure for a load.

**Tests.** `test_a_peer_whose_task_waits_for_a_file_goes_on_voting` in `tests/cli/test_missing_file.py`, on real processes, and `test_steps_leave_alone_what_a_waiting_task_reads` in `tests/node/test_versions.py`.
