# A liar spun the ledger during a pause (LD7)

**Found by** an independent test of the ledger under liars. By leaving and returning in turn, one liar of seven caused three blocks a second, none of which is pruned in a pause.

**Cause.** Leaders hurried for every member that got ready, even if the run could not train, and for every change of seats.

**Fix.** A leader hurries for a ready member only if the run may train. While there are no crews, each member gets one quick return and one quick readiness in a tick (`consensus/arrivals.py`). Leaving is never held up. The cost is that a member that returns twice within ten seconds, while there are no crews, waits for the next tick. Each liar can still cause about five blocks in a tick, up to the two a second that any change of seats allows.

**Test.** The attack `flicker` in `tests/protocol/test_floods_of_members.py`.
