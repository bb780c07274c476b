# A stopped peer lacked its last step, and was told that its files were damaged

**Found by** the project's own test of undoing a successor, which failed now and then.

**How it showed.** After Ctrl-C in a running swarm, `init --from` refused the folder and blamed damaged or missing files.

**Cause.** A peer without a seat gets each block before its aggregate, and stopped at any moment. We first changed the test to pass `--at-step`, which hid the fault.

**Fix.** A stopping peer takes no further block, and then waits for the aggregates that it lacks. The refusal names both causes, since a kill or a second Ctrl-C can still leave such a folder.

**Cost.** A stop can take up to 10 s longer. A peer that is far behind does not wait.

**Test.** `test_a_peer_that_winds_down_takes_no_more_blocks_and_gets_their_aggregates` in `tests/faults/test_comings_and_goings.py`. `test_a_successor_that_the_members_have_outrun_can_be_undone` is as it was.

## A model that lags

**Found by** the set-up of `tests/cli/test_following_from_behind.py`, which failed once in five runs on a busy machine: "the ledger has step 28, but the folder is at step 27".

**Cause.** "Far behind" went by the model, and not by the aggregates on disk. With large aggregates a model that lagged by five steps counted as far behind, so the peer did not wait for the one aggregate that it lacked.
A leaver's model lags most just then, since the others' steps no longer wait for it. 36 runs did not repeat the failure, but they showed lags of up to three steps. Holding the model back repeats it each time.

**Fix.** Every stopping peer that has a model waits for as long as aggregates keep coming, up to a minute. The fixed 10 s were also too few for a large aggregate on a slow link.

**Test.** `test_a_leaver_whose_model_lags_holds_every_step_of_its_ledger` in `tests/cli/test_leaving.py`.

**Since then,** `test_a_peer_that_winds_down_takes_no_more_blocks_and_gets_their_aggregates` has gone with 816c42d4, "Run one lifecycle in join, local and the simulator".
