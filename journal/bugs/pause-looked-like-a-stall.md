# The organizer's pause looked like a stall

**Found by** following the manual with real peers. No release had it.

**How it showed.** Ten seconds into a pause, `status` said only that no block had been committed. The public page gave no reason at all, and no page showed amendments.

**Cause.** The log's guess of a stall came before the ledger's word, and the test looked at once.

**Fix.** A paused run cannot stall. The page lists amendments, and the public one also names the pause.

**Test.** `test_a_long_pause_is_still_explained_to_members_and_spectators` and `test_the_page_shows_amendments_as_text`.
