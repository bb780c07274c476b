# Two dealings of one secret left a key without coins

**Found by** an independent test of the guards against liars, on real peers (H4), and a review of the code (X2).

**How it showed.** Two hostile keepers dealt the same polynomial. No step got a coin, each took about twice as long, and no share was wrong, so nobody could strike a dealing.

**Cause.** A coin was verified against the list of the dealers' keys, and a list with a repeat is refused. Its parts were verified against their sum. The simulator's verifier took repeats, and so could not show it.

**Fix.** From revision 2 both go by the sum, also for a key that was dealt earlier. Before that such a key gives no coin, which older peers would take for a forgery. The simulator's verifier now refuses repeats too.
Our first gate emptied the key, and a peer crashed on the first parts. The test at revision 1 caught that.

**Cost.** None.

**Tests.** `test_two_dealers_of_one_secret_do_not_spoil_the_signature`, and `test_two_dealings_of_one_secret_give_a_coin_once_no_peer_would_call_it_forged` with the attack `coins:Twins`.
