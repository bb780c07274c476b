# A newcomer got its seat before it knew any address but its inviter's (RC3)

**Found by** an independent record of peers under load. The organizer crashed just after four newcomers were seated, and those behind NAT had not read of the other dialable member. Four of five voters stood still.

**Cause.** Their blocks waited for four to six seconds behind the data that they were copying.

**Fix.** A member that has yet to vote gets the first copy of its last 64 blocks ahead of bulk data. The case had met that window in 4 of 7 set-ups, and then met it in none of 6.

**Cost.** Such a member can draw one urgent page for each link that it makes.

**Open.** A window of about a round trip remains. To close it, the ledger would have to seat a newcomer only once it has signed something after its admission, which is a new rule. The strict expected failure `test_a_newcomer_gets_no_seat_until_it_has_signed_something_since_its_admission` in tests/protocol/test_rule_gaps.py shows the early seat, but not the pause that can follow.

**Test.** `test_the_blocks_that_seat_a_newcomer_do_not_wait_behind_its_downloads` in tests/faults/test_narrow_links.py.
