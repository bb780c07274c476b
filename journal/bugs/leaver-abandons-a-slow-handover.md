# A leaver gave up on a handover that was only slow

**Found by** the list of known limits (Z35).

**How it showed.** Six of 14 simulated voters left over links with a delay of 2 s. They went after 60 s, before the handover was over.

**Cause.** A leaver's minute ran out whether or not blocks were coming.

**Fix.** It stays up to a second minute while beats are hurried and a block has come in the last 30 s. That handover ends after 92 s.

**Cost.** Such a stop takes up to two minutes. A slower handover can still [lose the quorum](quick-turnover-loses-the-quorum.md), and the last voter waits no longer for a successor than it did.

**Test.** `test_leavers_stay_beyond_their_minute_for_a_handover_whose_blocks_still_come` in `tests/faults/test_starved_steps.py`.
