# Departed and banned keys could still certify slices (RV7)

**Found by** an independent review of the design.

**How it showed.** It was found by reading. The keys of members who have left may be sold, and a ring has no greatest age.

**Cause.** A ring counted the signature of anybody who had a place in it.

**Fix.** From revision 2 a try's copy of the ring names those who were off the roll when it opened, and gives them no place. The ledger and training ask that same copy, so they cannot differ.

**Test.** `test_the_key_of_a_member_that_has_left_certifies_nothing_in_later_tries`.
