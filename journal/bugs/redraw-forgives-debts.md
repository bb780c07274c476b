# A redraw forgave every debt

**Found by** an independent test of the guards against liars, on real peers (H8).

**How it showed.** A liar forced a redraw at its turns as leader, and owed nothing afterwards. Debts are what keeps a member from choosing among its true slices.

**Cause.** Each redraw emptied the lanes, since what is owed may be the reason that no step comes. [That way to force one](early-plan-lapses-the-honest.md) was closed first, but three hostile leaders in a row could still do it.

**Fix.** From revision 2, debts, unused batches and their confirmed gradients stay until a redraw renews the draw. That is the third in a row, or the sixth with pledges.

**Cost.** If most members have lost what they owe to one column, the step needs up to three redraws, where one did. The test's eight peers took two.

**Open.** A second redraw in a row has fewer committees, and where that gives another number of columns, only whole batches stay due. To force that takes six hostile leaders in a row. Having their members compute those batches again was not tried.
`test_withheld_slices_stay_due_until_a_redraw_renews_the_draw` in `tests/protocol/test_debts.py` is a strict expected failure with two redraws.

**Tests.** The three with `redraw` in their names that follow `deep_in_debt` in `tests/protocol/test_debts.py` fail without the fix. The next one shows the cost.
