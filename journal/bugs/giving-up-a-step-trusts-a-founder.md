# A founder could get trust in a forged model by giving up one step (Z46)

**Found by** an independent test of the fixes to forks and trust, and by one of the fixes to the operator's tools.

**How it showed.** A successor named a made-up run in between, which had left the member's run one step early. The refusal said to add `--at-step` if nobody wanted that step. With that word the folder followed a forged model.
A real member that held the last step did so too, and trained on, with the `--at-step` that the manual asks for after a crash.

**Cause.** `--at-step` both gave up steps and trusted the founder, and the refusal that came first named only the former.

**Fix.** `--at-step` only gives up steps, and an unproved model takes `--trust-founder`. A first fix only added a warning to the refusals, which an owner who is handed the whole command never sees.

**Test.** `test_a_founder_cannot_pass_off_trust_in_its_model_as_giving_up_one_step` in `tests/cli/test_successor_proofs.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
