# Peers polled between beats, and as often as ever in a long pause

**Found by** counting messages. With 400 of 1,000 down and 100 restarted, a pause made 217,000 a second. In a calm first round, polls and their answers were three quarters of all messages.

**Cause.** No poll backed off beyond a second or three. And a peer that had timed no step expected a block every 3 s, where beats come every 20.

**Fix.** In a pause, a silent member is polled again after a sixteenth of its silence, and at least every 30 s. A block, an answer or a poll of its own ends that rest.
A block is overdue only by the ledger's own pace.

**Failed attempt.** To back off only the polls of a starting peer left 27% of them, which came from its search for the missing.

**Tests.** `test_polls_grow_rare_in_a_long_pause_which_still_ends_at_once` and `test_nobody_takes_the_wait_for_a_beat_for_a_pause` in `tests/faults/test_nights.py`.
