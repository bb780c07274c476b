# A peer that is away when the run ends never gets the final model

**Found by** an independent check of real peers' record under load (R8). Its silent `export` is mended, in bug-export-writes-an-old-model.md.

**How it showed.** The others exited with 0, without a word about it. The peer came back, said that it was paused, and never exited.

**Cause.** `Attendance._linger` waits only for members that are linked at that moment.

**Open.** No fix has been tried, since no wait can be long enough. A finished peer cannot tell a member that will be back in a day from one that never will, and any wait for the absent would delay the exit of every run that somebody has left. Nothing is lost: any member that has the model can serve it again with `join --stay`.

**Test.** `test_a_peer_on_a_break_at_the_end_gets_the_last_step` in `tests/cli/test_stragglers.py` is expected to fail.
