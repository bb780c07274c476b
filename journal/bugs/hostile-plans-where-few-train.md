# Where few train, a hostile plan could mislead the next leader, or fill a member's memory

**Found by** an independent test of [the exchange without owners](../direct.md), in the simulator.

## A plan with a part of a gradient

A hostile leader planned a gradient for all columns but one. The committees computed those slices. An honest leader then kept the plan, since it saw it working, and made a block that its own ledger refused. No such step could be committed.

**Fix.** Where few train, members ignore a plan whose columns differ.

**Test.** `test_no_honest_leader_inherits_a_plan_with_a_part_of_a_gradient`.

## Roots without end

A member keeps three roots of a trainer, and any planned one. But a plan names only the first half of a root. Once a leader had planned one that nobody held, a trainer could sign any number that began with it. A member kept all 40 that it was sent, until the exchange ended.

**Fix.** A further root is kept only if it comes with an input that opens under it.

**Test.** `test_a_plan_does_not_let_a_trainer_fill_a_member_with_roots`.
