# A few leaders or owners can make an honest member look slow

**Found by** the project's own records (Z22), and by reading in an independent test of the guards against liars.

**How it showed.** Where owners are scarce, three leaders who took turns and called every column slow drew complaints of honest owners at the sixth height. Among 20 peers, one owner's false timings made a member of its row a laggard.

**Cause.** A member cannot check `Plan.slow`, and counted it however often one leader said it. A laggard goes by the mean of its owners' timings, and on three columns one owner is enough for that.

**Fix.** A member heeds each leader so seldom that a complaint takes over f of them, or five where f is larger. That is policy, and no rule of the ledger.

**Cost.** A truly slow column may keep its owners for a few more steps.

**A failed attempt.** Each timing counted as at most twice a laggard's mean, so that it took over half of them. That spared the honest member. But `selective` attackers then kept their tiles, which a fault test forbids: the ledger cannot tell an input that was not sent from one that was dropped.

**In format 6 this remained.** Owners can still make a third of the members laggards, who own no tiles and seldom lead. They keep their votes, and their gradients stay due.

**Tests.** `test_hostile_leaders_in_a_row_cannot_make_the_honest_owners_look_slow` in `tests/faults/test_dialable_attackers.py`. `test_an_owner_cannot_make_a_member_of_its_row_look_slow` in `tests/protocol/test_speeds.py` is a strict expected failure.

**Answered by format 7.** Each member states its own time, and a miss needs a closing by several leaders. See `test_allies_that_lead_in_a_row_cannot_keep_the_honest_on_the_bench`.
