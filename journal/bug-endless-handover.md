# Liars who take turns to leave keep the swarm in a handover

**Found by** an independent test of lying members (L7).

**How it showed.** With 4 attackers among 27, 231 blocks held 4 steps. Nobody was punished, and `status` said "training".

**Cause.** A ninth of the voters' notices make a handover acceptable, even if its own block cancels them. Each such block sets `handover_until` afresh, also during a handover.

**Open.** No fix has been tried.

**Test.** `test_liars_notices_alone_justify_no_handover` and `test_a_handover_under_way_is_not_renewed` in `tests/faults/test_stalls.py` are expected to fail. They show the two causes, and not the whole attack.
