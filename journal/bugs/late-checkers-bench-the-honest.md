# Honest authors sat out up to 256 blocks because their checkers lacked a batch

**Found by** an independent test of the guards against liars, on real peers (H1), and a test of streamed data behind NAT, without any liar (Y6).

**How it showed.** A leader called everybody to check everybody, or a source was hard to reach. Checkers signed no root, true gradients were refuted, and their authors sat out 4, 16, 64 and 256 blocks although each was acquitted. In the end too few were left for a step.

**Cause.** A checker took a batch for lacking although it had come. And a refutation began a growing term, which no verdict ended. A leader could also run down a checker's patience by withdrawing its call, and renew it just before the end.

**Fix.** A batch lacks only until it has come, and patience runs only while the check is wanted. It grows with the number of checks that a call piles on, since their batches share one link.
From revision 2, a gradient on which enough checkers have given up is only left out. No case is opened, and its author rests 4 blocks however often that happens. Every voter tells this from the checkers' own words.
A liar can still add its word to theirs and bring a trial. So an acquittal or an expiry ends the term, takes it off the count, and clears the doubt on a contributor without a vote.
That alone would let [liars in float64](acquitted-liars-veto-steps.md), who are acquitted too, veto a step after each verdict. So a juror that acquits although it got another root also votes for a new finding, `UNSURE`, which a leader prefers and which leaves the term. It adds the acquittal [once a panel has hung](acquittal-undoes-a-liars-term.md), as one of unlike machines may.
Our first fix had only the acquittal, and the source behind NAT was still accused three times in 52 steps. To spare an author if any one checker gave up would not do, since a liar's allies can sign that.

**Cost.** A gradient that nobody can repeat in time still cannot count. Its exchange is made again, and its pledge spends the account. A liar whose allies hold the only copies of its batches could cause that every fifth block, which [is now bounded](withheld-batches-veto-steps.md).

**Tests.** `tests/faults/test_late_batches.py`, `test_a_refutation_that_no_jury_bears_out_leaves_no_term_and_lengthens_none` and `test_a_liar_whose_roots_no_judge_is_sure_of_sits_out_ever_longer`.
