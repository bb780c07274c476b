# Liars who take turns to leave keep the swarm in a handover

**Found by** an independent test of lying members (L7).

**How it showed.** With 4 attackers among 27, 231 blocks held 4 steps. Nobody was punished, and `status` said "training".

**Cause.** A ninth of the voters' notices make a handover acceptable, even if its own block cancels them. Each such block sets `handover_until` afresh, also during a handover.

**Fix.** A block cannot renew a handover that is under way, and a voter accepts one below its own threshold only if more voters are gone than can be hostile. Thresholds alone would not do, since one dead voter lifts the
liars over them. So a member is *fickle* for 16 steps after it has come back, or has given a notice and stayed. As many of the fickle as can be hostile count as gone only once the quorum is lost, and none comes back again during a handover.

**Cost.** An honest member that leaves again within 16 steps of its return may go without a precautionary handover. Liars beside dead voters can still interrupt a step, about once in 16.

**Test.** `test_liars_notices_alone_justify_no_handover`, `test_a_handover_under_way_is_not_renewed`, `test_members_that_come_and_go_justify_no_handover_beside_one_true_leaver` and
`test_a_member_cannot_prolong_a_handover_by_coming_back_twice` in `tests/faults/test_comings_and_goings.py`.

**Since then,** `test_a_handover_under_way_is_not_renewed` and `test_a_member_cannot_prolong_a_handover_by_coming_back_twice` have gone with 6750e8c0, "Change seats by beats while a step is computed, and delete handovers".
