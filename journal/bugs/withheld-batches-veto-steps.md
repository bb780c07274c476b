# A liar whose allies held its batches could veto every fifth block

**Found by** reading [the fix for late checkers](late-checkers-bench-the-honest.md) (Y6), which brought it. We showed it in the simulator.

**How it showed.** Checkers gave up on its gradient, the exchange was made again, and it was back after 4 blocks. If an ally forced a trial, the acquittal brought it back sooner.

**Cause.** Neither was counted, so that no honest author would sit out for long.

**Fix.** Both count as a miss, and so does an expiry. The first 16 cost no more than before. After those the rest grows fourfold, up to 128 f tries, and one miss is forgotten in each such while without any. At most f members rest for long at once, so bad links cannot take away the members that a step needs.

**Cost.** An honest author whose batches have failed to reach its checkers over 16 times can sit out for that long. It is never marked. Each liar still gets about 20 vetoes before the bound of one try in 128 holds, and goes on as before while f others rest.

**Tests.** `test_an_author_whose_batches_are_withheld_cannot_go_on_vetoing` and `test_no_more_rest_for_long_than_can_be_hostile`.
