# Where few train, attackers can supply most of a step's inputs

**Found by** the promise checker's verdict `contributors`, on 14 real peers under faults, two of them hostile. Of 600 steps, attackers had signed half of the inputs in 38, and two of three in 12. A review of 0.3.0 lists what remained as Z9.

**Cause.** The verdict asked for an honest majority of *authors*, since clipping needs one where an author can send what it likes. Only a step with more than twice as many trainers as there are attackers can ensure that.
That is 31 in place of 9 among 100 members, and each member would download over three times the inputs. To go on while the hostile are silent takes 3f + 1 trainers, whose checks take 2 turns among 20 members, 6 among 100 and 7 among 1,800. No rule gives both that majority and the speed of few trainers.

**What an author can choose.** The ledger fixes a gradient's batches, parameters and rounding key, and its line makes the same bytes. So its author can only withhold it, as a leader can withhold anybody's, and [both now run out of turns](trainers-rounding-is-a-choice.md).
A slice is divided by the usual number of inputs, so leaving out the honest gives the others hardly more weight.

Before that rule, leaders kept their allies' gradients and as few others as they could (`benchmarks/true_values.py TEXT few_train=true,tactic=majority`). Half of the inputs were hostile in 19 of 200 steps, against 18 by chance, and the trigger ended at 0.000007.

**What does hold.** Where few train, the verdict also asks that an honest peer has computed *every* input, and that a step has over a third of its trainers. No rule of the ledger changed for this.

**In format 6 this remained.** Attackers can still be most of a step's trainers, and `contributors` then fails. `test_most_inputs_of_each_step_are_honest` is a strict expected failure.

**Test.** `test_an_honest_member_has_made_every_input_although_attackers_are_half_of_the_trainers` in `tests/faults/test_few_train.py`.

**Answered by format 7.** No member supplies an input by itself. An honest member has computed every update that counts, which the simulator's checker requires of each step in `tests/lab/test_attacks.py`.
