# A leader whose ledger raised an error never returned

**Found by** a mistake in a new rule, which hung the tests instead of failing them.

**Fixed.** The leader sent its proofs, also to itself, before it sealed the block. The error was contained, the proofs made it look again, and so on within one event. It now seals first.

**Test.** `test_a_leader_that_cannot_seal_its_block_does_not_try_for_ever` in `tests/protocol/test_containment.py`.
