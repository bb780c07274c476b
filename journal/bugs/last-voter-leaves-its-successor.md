# The last voter leaves without waiting for its successor

**Found by** the project's own tests of leaving (K31). An independent check saw it on real peers.

**How it showed.** If the successor was still catching up, the run paused until the leaver was back.

**Cause.** A peer that is catching up asks for no seat, so the leaver saw nobody to hand over to.

**Fix.** A leaver without which the run has no quorum stays while a member or an invited guest is getting ready. It stays for 45 s after their last fetch, and for an hour at most.

Waiting alone fails if the steps outrun the successor's disk. So a peer asks for a seat without the model if those who stay need it for a quorum. Steps then wait for it.
It does so only if somebody stays, who can give it the model.

**Limit.** A break that the owner's limits call for does not wait for a download, since a volunteer must be able to stop. That successor may find the run paused.
A run with two members needs both, so a lone founder who takes a break cannot hand over to one newcomer.

**Tests.** `tests/faults/test_last_voters.py`. The lone founder's case of `test_a_voter_waits_for_a_newcomer_that_is_not_ready` is expected to fail.
