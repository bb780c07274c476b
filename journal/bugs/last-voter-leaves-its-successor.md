# The last voter leaves without waiting for its successor

**Found by** the project's own tests of leaving (K31). An independent check saw it on real peers.

**How it showed.** If the successor is still catching up or on probation, the run pauses until the leaver is back.

**Cause.** A peer that is catching up asks for no seat, so `Departures` sees nobody to hand over to and frees the leaver after 3 s. A member on probation cannot be given the run, since all such members may be hostile.

**Fix.** A leaver without which the run has no quorum stays while it could pass to a member that has called again, to an invited guest, or, while steps come quickly, to members on probation.

Waiting alone failed twice. The successor's own `Departures` passed its request on before it was ready, so it got the seat without the model. Only voters pass requests on now. Then the leaver's steps outran a slow disk,
so it begins no height while it waits for a peer that is catching up.

Once simulated peers exited as real ones do, the test turned out to pass by luck. With a few more steps to fetch, 45 s were too short. And a successor that was ready lost its roll call, since the leaver made twelve blocks before its slow disk had saved them.
The leaver now waits a minute more if somebody has fetched from it, and makes no block while a successor that it has waited for owes its answer.

That was still too short for a large model (Z35). So the minute now counts from the last fetch, and the leaver stays for as long as its successor is fetching.

**Cost.** Such a leave lasts as long as the download, unless a second signal ends it, or [an hour](leavers-strand-a-lost-disk.md) where a member may be hostile.

**Limit.** A break that the owner's limits call for still ends after two minutes, and so does the wait for a successor that has stopped fetching. A volunteer must be able to stop, and the run cannot pass to a peer that lacks the model. That successor finds the run paused.

**Test.** `test_the_last_voter_waits_for_a_successor_that_is_catching_up`, `test_the_last_voter_stays_while_its_successor_fetches_unless_it_takes_a_break` and `test_the_last_voter_waits_for_a_newcomer_that_is_not_ready` in `tests/faults/test_comings_and_goings.py`.
