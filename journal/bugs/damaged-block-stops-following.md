# One damaged block kept a member from following a successor

**Found by** an independent test of the operator's tools.

**How it showed.** `join` ended with "record 50 is damaged", even with `--repair`, and nobody served the old run any more. By reading, `init --undo` could abandon a trained successor whose ledger had lost its end.

**Cause.** Following read the old ledger as if it were whole, and both commands took its end for the last saved step.

**Fix.** A follower reads as far as the first damaged block. The step that must not be lost is the later of the last readable block's and the event log's, for `--undo` as well.

**A second try.** An independent test of this fix found that a follower always stopped at the damage, even where its snapshot lay beyond it. It then advised giving up steps that it held whole. It now stops there only if it needs that block. Making room met the same damage, and a zeroed page kept the database from opening, which a follower now rescues first. `verify` goes on reporting the earlier ledger, which nobody can mend.

**Cost.** A follower that needs a damaged block is told that it cannot check the model.

**Tests.** `test_a_member_with_a_damaged_ledger_follows_only_a_successor_that_keeps_its_steps` and `test_a_successor_that_has_trained_is_not_undone_although_its_ledger_is_gone` in tests/cli/test_successor_chains.py.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The test of undoing was deleted with it.
