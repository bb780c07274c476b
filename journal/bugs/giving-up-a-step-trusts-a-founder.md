# A founder could get trust in a forged model by giving up one step (Z46)

**Found by** an independent test of the fixes to forks and trust.

**How it showed.** A successor named a made-up run in between, which had left the member's run one step early. The refusal said to add `--at-step` if nobody wanted that step. With that word the folder followed a forged model.

**Cause.** `--at-step` both gives up steps and trusts the founder, and the refusal that came first named only the former.

**Fix.** Each refusal that names `--at-step` says so if the word would also pass an unchecked model. An owner who gives it all the same still trusts the founder.

**Test.** `test_a_founder_cannot_pass_off_trust_in_its_model_as_giving_up_one_step` in `tests/cli/test_successor_proofs.py`.
