# Requests for signed states got a member benched (LD2)

**Found by** an independent test of the ledger under liars. One liar raised a member's load from 0.12 to 0.73 of a processor, and the member missed its jobs.

**Cause.** Each request walked every stored state, and expanded the asker's roll of 131,072 members for each. No budget covered that thread.

**Fix.** The roll is cut to the peer's own. A job looks at four states, askers take turns, and the peer rests four times as long as each turn took (`net/errands.py`). Comparisons of ledgers had the same hole, and take turns in the same way. The cost is that a search through many states takes five times as long.

**Test.** The attack `pester` in `tests/protocol/test_floods_of_members.py`, and `tests/protocol/test_budget.py`.
