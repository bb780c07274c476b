# One polite stop benched an honest member (LD3)

**Found by** an independent test of shuffled rings.

**How it showed.** Members of a swarm of 44 that stopped during a job had two misses, and got no crew after their return. Killed ones had one.

**Cause.** Leaving the ring and leaving the job each gave a miss.

**Fix.** From revision 2 a try costs a member one miss at most. An attacker can therefore veto and leave for one miss.

**Test.** `test_a_member_that_stops_politely_during_its_job_gets_one_miss`.
