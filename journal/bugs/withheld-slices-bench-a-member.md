# One liar got an honest member benched by keeping the slices from it

**Found by** an independent test of the orders of parts, with seven real peers and batches of 0.1 s. The liar took one neighbour's orders of slices, and was silent when that member then fetched them. An honest member got a miss in both runs of 30 s, and was benched in one.

**Cause.** The step was committed before any order had timed out, so the liar kept a clean record. The fetch then preferred whoever had spoken since that block, and the liar always spoke first. The member waited a second for it, and began its next job too late.

**Fix.** Those who still owed slices as a try ended are asked last. Having spoken since the block counts only once more links have done so than may be hostile. With the first change alone, one of seven real runs still benched a member. With both, none of four gave a miss, of which one had two liars among 14. A fetch can still pick a silent liar by chance. We found no cost.

**Test.** `tests/protocol/test_estimates.py`.
