# One liar held every order, or made each step longer than the last (LI1, LI2)

Found by an independent test of the step under liars. One member of seven offered every part, answered each order with a wait of days, and then said that it was idle. Nearly every try failed. Another delivered true parts a little later in each try, and steps grew to 39 s. Neither got a miss.

**Cause.** An order never left a source that was still the best by its own word, and a later offer replaced what it had answered. Timeouts were multiples of medians to which one source could supply every sample.

**Fix.** An order is compared only with the other sources, and an answer stands for its try. [No estimate exceeds a few times what enough witnesses have shown](../bounded-estimates.md). That entry has the cost.

**Test.** `tests/protocol/test_estimates.py`, with the attacks `stonewall` and `stretch`.
