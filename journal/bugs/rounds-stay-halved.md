# Rounds that have all shrunk grew back only to half

**Found by** the second reading of a test that had been changed to ask for one growth.

**How it shows.** Three or eight equal machines were made to announce an eighth of a round. With the waits between growths cut to two blocks, all had half a round by step 30, and still had that at step 95. Each step then trains on half of the tokens. We have not seen a swarm shrink like this by itself.

**Cause.** A member grows its round only to what fits in the time that the tiles take, and the others' short rounds set that time.

**Fix.** A member that is never late, and whose round is no shorter than the middle one, tries twice the length. If it is then late, it shrinks again.

**Test.** `test_rounds_that_have_all_shrunk_become_whole_again` in `tests/faults/test_rounds.py`.
