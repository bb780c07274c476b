# A peer that is away when the run ends never gets the final model

**Found by** an independent check of real peers' record under load (R8). Its silent `export` is mended, in bugs/export-writes-an-old-model.md.

**How it showed.** The others exited with 0, without a word about it. The peer came back, said that it was paused, and never exited.

**Cause.** `Attendance._linger` waits only for members that are linked at that moment.

**Fix.** A finished peer that can be dialled waits 90 s for members that gave up or lost their seats within the last hour, and for silent voters that it cannot reach. It stops waiting once they have told it that they have the model.
Every finished peer then names the members that may lack it, and `join --stay`. A member that finds nobody says whom to ask for what.

At first it waited only for members that the ledger had heard. In a short run a slow voter may be in no certificate, as the simulator showed, so one that has greeted the peer counts too.

**Cost.** A run that somebody has left lately ends 90 s later on dialable peers. Ctrl-C ends the wait.

**The organizer's service now stays (Z38),** since nothing waits for its exit. systemd names a service's main process in `SYSTEMD_EXEC_PID`, so a peer that a script starts still exits, even within a service. We rejected a detached process: it would hold the folder against the script's next command.

**Open.** That leaves a run whose organizer has no such service. No wait is long enough for everybody: a finished peer cannot tell a member that will be back in a day from one that never will. The case that found this brings its peer back only after all others have exited, so only peers that never exit could pass it.
We left that to `--stay`, since scripts and services rely on the exit. Nothing is lost, since any member can serve the model again.

**Test.** `test_a_peer_on_a_break_at_the_end_gets_the_last_step` and `test_both_owners_learn_what_to_do_if_a_member_comes_back_too_late` in `tests/cli/test_stragglers.py`, and the two tests of services there.

For what remains, `test_a_finished_peer_leaves_no_absent_member_behind` in `tests/faults/test_lingering.py` is expected to fail.
