# A successor dropped a pending amendment without a word

**Found by** an independent test of the operator's tools, as a lead, and shown by an independent test of the fixes.

**How it showed.** An end at step 50,000 was pending. `init --from` listed no change, and the successor had no such end.

**Cause.** A successor is compared with the run's present settings, of which a pending amendment is no part.

**Fix.** The founder and each follower who knows of the amendment are told that it is dropped, and what it held. It is not carried over, since it names only differences from settings that the successor's file replaces.

**Cost.** None.

**Test.** `test_its_founder_and_its_followers_are_told_of_the_pending_amendment_that_it_drops` in `tests/cli/test_successor_beginnings.py`.
