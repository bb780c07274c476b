# A redraw forgives every debt

**Found by** an independent test of the guards against liars, on real peers (H8).

**How it showed.** A liar forced a redraw at its turns as leader, and owed nothing afterwards. Debts are what keeps a member from choosing among its true slices.

**Cause.** A redraw empties the lanes, since what is owed may be the reason that no step comes.

**Open.** [That way to force a redraw](early-plan-lapses-the-honest.md) is closed, but any other redraw still clears the debts. They might be kept until the draw is renewed. That was not tried.

**Test.** `test_a_single_redraw_forgives_no_debt` in `tests/protocol/test_debts.py` is expected to fail.
