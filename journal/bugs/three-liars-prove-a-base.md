# Three liars could prove a false base to a member from a run's first days

**Found by** an independent reading of `rules/state/trust.py`.

**How it showed.** A peer knew a roll of four. A true handover seated twenty voters, and three of those, which is 15%, signed a base of their own making. The peer accepted its state. They could also sign a handover to one of themselves.

**Cause.** Each handover added its voters to the known signers, but any three still sufficed, as in a roll too small for a liar.

**Fix.** Once a handover's voters count, it takes more signers than a quorum of them can spare: seven for twenty. Three of the members that were known before still do.

**Test.** `test_three_liars_among_twenty_prove_nothing_to_a_member_from_a_time_of_four`.
