# A liar that always said that it was late was never benched

**Found by** an independent test of the helpers, before their release.

**How it showed.** One liar among 8 real peers delivered none of its 21 jobs, had no miss, and more than doubled the steps.

**Cause.** The word that a member is late, or a root that it had copied after the plan, excused it without any limit.

**Fix.** Once as many leaders as close a phase have made blocks in overtime, a member of a late job that has signed no root gets its miss. The first fix excused any other result, and the same test then signed *missing* in its place.

**Tests.** `test_a_member_that_is_long_overdue_gets_a_miss_whatever_it_signs` and `test_a_liar_that_has_each_job_repeated_is_soon_benched`.
