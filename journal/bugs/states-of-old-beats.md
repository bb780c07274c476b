# A round kept the state after each of its beats

**Found by** counting objects in a simulated day. Eight peers that share their views held 199 of them late in a step, and 2 just after one.

**Cause.** Each view holds its successors. The job that computes a round holds the view in which it began, and so do two parts of the stage.

**Failed attempt.** To give those two parts the newest view changed nothing, because of the job.

**Fix.** A peer cuts loose every view that is over 8 blocks old, whoever holds it.

**Test.** `test_a_long_round_does_not_keep_the_state_after_each_beat` in `tests/faults/test_nights.py`.
