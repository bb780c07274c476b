# 400 KB of reports froze each honest leader in turn

**Found by** an independent test of the guards against liars, on real peers (H6).

**How it showed.** One liar of seven, due to lead the next round, sent proofs that held about 7,000 of its own roots for one gradient. Each leader then read no message for minutes, and after three of them the quorum was gone.

**Cause.** A voter rations the reports that it gets from their signers, but must take all of a proof's: an honest leader may rely on a root that the liar has shown to it alone. For each root the referee then searched all others for a confirmed one.

**Fix.** A signer adds at most two roots to the list that is searched for an author. Further ones can only be looked up. The referee finds an author's confirmed roots once, and an answer to its query counts for one input of each author.
To remember the confirmed root would not have done, since the search is as long for a gradient that has none. To drop a third root would let a liar spoil an honest leader's proof.

**Cost.** A second dictionary of the same words. A proof's bytes still cost their signature checks, within its quota.

**Tests.** `test_a_proof_full_of_roots_costs_a_leader_less_than_one_look_at_each`, with the attack `checks:Babble`, and `test_a_checker_with_many_roots_lengthens_no_search_and_still_counts_in_a_proof`.
