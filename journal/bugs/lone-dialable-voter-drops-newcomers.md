# A liar that is the only dialable voter could keep newcomers out

**Found by** an independent test of the fixes, on real peers.

**How it showed.** One liar was the only dialable voter, and dropped the entries that it was given. An honest relay had no vote. A newcomer behind NAT followed the run for 101 steps and was not admitted. Without the lie it was in after 3 s.

**Cause.** A peer without a seat [turned to members without a vote](voteless-relay-admits-nobody.md) only if it had no link to any voter.

**Fix.** While its linked voters are so few that all may be hostile, it also asks up to three members without a vote. One draw among all members would often miss every voter where many wait for seats.

**Cost.** Up to three more copies of an entry, for such peers only.

**Test.** `test_an_honest_relay_lets_a_newcomer_past_the_only_dialable_voter` in `tests/protocol/test_guests.py`.
