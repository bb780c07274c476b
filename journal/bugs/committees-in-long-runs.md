# A long run is likely enough to have a captured committee

**Found by** the arithmetic for [the cures of backdoors](../backdoor-cures.md#rounds-and-tiles). No run has shown it.

**Cause.** `CAPTURE_ODDS` bounds one layout, and a new one comes about every 48 blocks. Over 100,000 steps the chance is 1.1% at 100 seats and 5.7% at 1,000.

**Fix.** The ledger counts its layouts, and each takes a share of 0.02% that follows from the run's length. Layouts beyond the planned number get ever less, so the sum holds however often they come. In 100,000 steps that leaves 21 committees of 33 at 1,000 seats.

**Test.** `test_the_committees_of_a_long_run_stay_within_its_odds_even_with_a_layout_for_each_step` in `tests/protocol/test_grid.py`.
