# One member filled an honest peer's memory (LI5, RV3, LI6, RV5, RV9)

**Found by** an independent test of liars and a review of the design. A paused peer grew by 1.6 GB in 33 s from invalid submissions. Eight certificates of a far-off try pinned 42 MB for good. After one malformed share, a liar's results took 112 MB in 35 s. By reading, letters without a receipt piled up in a pause.

**Cause.** Each store had a limit of its own kind, which counted messages or came after the allocation. All relied on progress to be emptied.

**Fix.** All of them use [one bounded store](../budgets.md), with room for each sender and a total. It holds digests of submissions, and early messages in their encoded form. A tally is kept only once its share has been counted, in a leader's pool too. Sums on unknown messages have a total, and a member may bring up a further result in only four columns. The cost is one more decoding of each early message.

**Test.** `tests/protocol/test_greatest_floods.py`, `tests/protocol/test_budget.py` and `tests/protocol/test_floods_of_members.py`. The attack is `stuff`.
