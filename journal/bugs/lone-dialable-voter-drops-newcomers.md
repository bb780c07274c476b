# A liar that is the only dialable voter can keep newcomers out

**Found by** an independent test of the fixes, on real peers.

**How it showed.** One liar was the only dialable voter, and dropped the entries that it was given. An honest relay had no vote. A newcomer behind NAT followed the run for 101 steps and was not admitted. Without the lie it was in after 3 s.

**Cause.** A peer without a seat [turns to members without a vote](voteless-relay-admits-nobody.md) only if it has no link to any voter.

**Open.** To draw the carriers from all linked members in `Mempool.knock` passes the test below. That changes how every entry travels, and has not been tried in the other fault tests.

**Test.** The expected failure `test_an_honest_relay_lets_a_newcomer_past_the_only_dialable_voter[True]`.
