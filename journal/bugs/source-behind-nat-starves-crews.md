# Batches come too late from a source behind NAT (PO2)

**Found by** an independent test that asked earlier releases' bugs again. The only holder of streamed data went behind a router that allows no punching. Only about half of each step's batches then counted, and the swarm did not recover.

**Cause.** A peer asks through a relay only after it has twice asked all its links in vain, and it does so anew for each batch. It then asks one distant peer at random, which may lack the batch too. The deadline does not grow, because a member states a new time only after a job that it has finished.

**Open.** A peer should ask an unlinked source through a relay at once. The strict expected failure is `test_batches_from_a_source_behind_nat_come_in_time` in tests/protocol/test_route_gaps.py. The swarm uses 28 batches in ten seconds there, against 102.
