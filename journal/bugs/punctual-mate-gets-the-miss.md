# A punctual member got the miss for its mate's silence (LI4)

Found by an independent test of the step under liars. A member with a slow uplink computed in time, and still got a miss when its only mate froze. A liar could cause the same, and so bench a member of its choice.

**Cause.** A member sent its uncertified share to the leader only after its own deadline, which could come after the quorum's.

**Fix.** It also does so once the ledger shows that the phase is closing.

**Test.** `test_a_punctual_member_whose_own_deadline_is_late_gets_no_miss_for_its_silent_mate` in `tests/protocol/test_blame.py`.
