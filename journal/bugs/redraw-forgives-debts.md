# A redraw forgave every debt

**Found by** an independent test of the guards against liars, on real peers (H8).

**How it showed.** A liar forced a redraw at its turns as leader, and owed nothing afterwards. Debts are what keeps a member from choosing among its true slices.

**Cause.** Each redraw emptied the lanes, since what is owed may be the reason that no step comes. [That way to force one](early-plan-lapses-the-honest.md) was closed first, but three hostile leaders in a row could still do it.

**Fix.** From revision 2, debts, unused batches and their confirmed gradients stay until a redraw renews the draw. That is the third in a row, or the sixth with pledges.

**Cost.** If most members have lost what they owe to one column, the step needs up to three redraws, where one did. The test's eight peers took two.

**Answered by format 7.** There are no debts any more. An update counts whole or not at all, and the ledger deals its batches again until they count, however many tries fail.

**Tests.** In `test_tries_that_fail_forgive_no_batch_that_attackers_have_held_back` in `tests/counting/test_simulated_runs.py`, attackers hold batches back and then four tries fail in a row. The weights show each batch once.
