# A liar vetoed its job by showing the certificate only to the helpers

**Found by** an independent test of the helpers, before their release.

**How it showed.** One liar among 8 real peers made two steps hold 6 of their 8 batches.

**Cause.** The liar kept its share from its mate, completed the certificate, and showed it only to the other crews. They took the job to be done and ignored the plea, but none of them sent the certificate to the leader.

**Fix.** A member that is pleaded with answers with any certificate that it holds, and submits it. In overtime every member submits the certificates that the ledger lacks.

**Test.** `test_a_certificate_that_its_maker_keeps_from_the_leader_still_gets_there`.
