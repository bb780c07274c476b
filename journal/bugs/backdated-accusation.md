# A marked liar could accuse falsely under an earlier date

**Found by** an independent test of the guards against liars, by reading. We showed it in the simulator.

**How it showed.** A marked member had a true tile tried, and staked nothing on it but its right to accuse.

**Cause.** All that is dated before a mark is one offence, and an accuser chooses its date.

**Fix.** From revision 2 the ledger refuses a gross accusation that is dated before its accuser's mark. To go by the block that takes it would let a leader hold a faulty machine's accusation back, and turn one offence into two.

**Cost.** A member that is marked loses its accusations that no block has yet taken.

**Test.** `test_a_marked_liar_gets_no_free_accusation_by_backdating_it`, with the attack `Backdate`.
