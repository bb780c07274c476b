# A guest that was refused while it caught up hung in silence

**Found by** an independent test of admission (S8).

**How it showed.** Of three newcomers whose sign-up key was revoked during their download, two went on waiting and gave no reason.

**Cause.** The refusal overtook queued blocks, which then counted as a welcome. The member said it only once.

**Fix.** A guest shows its application on each heartbeat to whoever has refused it over the present link, so a refusal that stands is repeated. That also works with members of the earlier release.

**Cost.** Two small messages a second on such a link, until the guest is a member.

**Test.** `test_a_refusal_that_overtakes_queued_blocks_is_not_forgotten` in tests/protocol/test_guests.py.
