# Liars who take turns to leave keep the swarm in a handover

**Found by** an independent test of lying members (L7).

**How it showed.** With 4 attackers among 27, 231 blocks held 4 steps. Nobody was punished, and `status` said "training".

**Cause.** A ninth of the voters' notices make a handover acceptable, even if its own block cancels them. Each such block sets `handover_until` afresh, also during a handover.

**Open.** No fix has been tried.

**Test.** It has no test yet.
