# A repeated `init --undo` could go back one run too many

**Found by** an independent test of the operator's commands. It had been killed after its last rename. Also, after two `init --from`, one undo advised catching up in a run that nobody was in, and a killed `init --from` left `.drafting` behind.

**Cause.** Only the run file in `.successor` showed that an undo was under way. Only the next swap removed a draft.

**Fix.** While `.successor` remains without a run file, the log's last `continued` event says which way the swap went. An undo says so if another is possible. Whatever completes an interrupted swap also removes a draft.

**Cost.** None. An undo that is killed once all is done, just before it prints, looks like one that ended. A repeat then goes back further, but only from a run that has no step, and which is kept.

**Test.** The three after `test_an_undo_that_met_a_full_disk_goes_back_one_run_when_it_is_repeated` in tests/cli/test_successor_starts.py.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_switch_that_met_a_full_disk_is_finished_when_it_is_repeated`.
