# Leavers took the quorum with them while attackers were silent

**Found by** simulating few awake. Of 24 voters six kept their links open and sent nothing. Three others left politely, and the run paused, although a layout without them had a quorum.

**Cause.** After a notice, peers poll even their linked voters, but only once the ledger has stood still for 2 s. Each block ended that census and forgot its result.
So the first hurried beat ended the hurry.

**Failed attempt.** To remember only those who had already failed the poll left one seed of six stuck, in which a step came before the poll's time was up.
To keep the whole census going also polled those who had answered, and made a change of shift take 12.7 s, where its test allows 12.

**Fix.** A linked voter that has yet to answer stays in the poll for as long as the leavers are counted. The census also begins at once: it used to wait for the next search, by when a leaver could be gone.

**Test.** `test_leavers_stay_while_silent_attackers_make_their_votes_needed` in `tests/faults/test_nights.py`.
