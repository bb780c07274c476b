# Silent newcomers could stop a run in which few train

**Found by** a simulated crowd of 40 that join 14 members and send nothing.

**How it showed.** They were three or four of the four trainers. No step came in the five blocks and 34 s that we watched.

**Cause.** A member without a vote took the place of the trainer after it in the ring, with no limit, and such members can be three quarters of the ring. Only a step makes them doubted.

**Fix.** They get at most half of the places, and a step needs just over a third. The same crowd now makes a step about three times as long.

**Test.** `test_silent_newcomers_do_not_stop_a_run_in_which_few_train` in `tests/protocol/test_sign_up.py`.
