# A withdrawal reset an open run's daily limit (NE6)

**Found by** an independent test of admission.

**How it showed.** With two sign-ups a day, each `invite --withdraw-unused` admitted two more.

**Cause.** A withdrawal ended each key's day, so that the run would expect nobody through it. But an open run's key goes on admitting.

**Fix.** From revision 2 the day goes on, and the key is only marked as one through which nobody is expected until it admits again.

**Test.** `test_a_withdrawal_neither_renews_an_open_runs_day_nor_cuts_it_short`.
