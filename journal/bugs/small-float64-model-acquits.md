# Even a small model in float64 could acquit gross lies

**Found by** an independent test of the guards against liars, on real peers (H9). It was [known for large models](acquitted-liars-veto-steps.md) (Z44).

**How it showed.** A liar flipped the gradient of a classifier with 164,000 parameters, and was acquitted in 29 of 32 trials. Its gradients did not count.

**Cause.** A judge that doubts one value acquits every root. Such values are common where a gradient has many tiny ones and is sent with 8 bits.

**Fix.** Once an author is refuted, whoever holds one of its inputs measures how far that is from the true one (`last_digits.gap`). It allows a quarter of the input's length, and twice what its doubts could change. Beyond 1.5 times that, it accuses and shows the bytes. Jurors convict beyond the allowance itself, so a liar cannot aim between their machines and the accuser's. This begins with revision 2, since an earlier release's jurors would acquit.
We did not convict on any block of which a judge is sure. A tie that no shake reaches changes most blocks a little, and large models had been safe from that.

At first such a case expired at no cost, so a liar could offer bytes that never came without end. It now counts like any case with exhibits.
The test of honest ties found an older fault: a judge took a zero for certain even if shaking changed it. Its margin now covers zeros then.

**Cost.** For each refuted author, its owners compute three or six more gradients, and jurors six. The accuser uploads one input to each juror.

**Tests.** `test_a_flipped_gradient_of_a_small_model_in_float64_is_convicted`, `test_a_gross_lie_is_convicted_although_no_judge_is_sure_of_any_root` and `test_an_input_that_a_tie_has_changed_altogether_convicts_nobody`.
