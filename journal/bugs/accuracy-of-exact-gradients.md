# Founding passed exact gradients that were far from PyTorch's (K14)

Known from the project's own records, and traced by an independent reading of the known bugs. It let several wrong stand-ins through.

**Cause.** The test compared exact arithmetic with itself, with only the products unrounded. It passed a gradient of the right length in any direction, and skipped fresh `text` and `hf` models.

**Fix.** Every model's gradient is compared with PyTorch's own operators under `PlainMode`, which keeps only the exact random draws. It may be 15% off, plus as far as the plain gradient moves when each weight is nudged by 2^-12.
The nudge is what lets deep networks stay exact. These are residual networks with random weights and BatchNorm, on four images of noise:

| Bottleneck blocks | Exact against plain | Nudged against plain |
|---|---|---|
| 4 | 4% | 7% |
| 16 | 11% | 21% |
| 33 | 23% | 40% |
| 50 | 27% | 54% |

**Each tensor, and more batches.** Founding pools four batches. A tensor with over a thousandth of the gradient's length may be 50% off, plus three times a nudge's effect. It must be off in two batches, since a rarely chosen expert can gain or lose a token by rounding.
`hf` had a probe of its own, at the embeddings. It now takes the common one, on an eighth of a batch.

**During the run.** Every peer compares on its own batch after each 64 batches, and after a start. Only what depends on a weight is plain there, so no cache is spoilt. Three failed steps in a row stop the peer. No message plays a part, so liars cannot cause a stop, and a bad machine stops only itself.

A healthy run's gradient is mostly rounding near an optimum, so a check fails only if the error is over 1% of the gradient at the task's first parameters, and:

- over 50% of the gradient plus three times a nudge's effect, or 100% plus that for one tensor; or
- the exact gradient is twice as long as the plain one, both here and with all weights scaled by 1 + 2^-10. A nudge breaks up terms that cancel, and would excuse them. A common scale does not, but it does move a model off its optimum.

| Trial | Founding | During a run |
|---|---|---|
| ten small parity problems, checked every 5 of about 1,000 steps | pass | never fail |
| DistilGPT2 and Pythia-70M | pass | pass |
| Pythia-70M without [the cure for attention](../exact-arithmetic.md#attention-on-pythia-was-noise), about 3,000% off | refused | fails |
| Pythia-14M without it, 140% off | refused | passed, and [now fails](#the-reference-was-noise-too) |

**Cost.** Founding takes eight gradients for two. A run takes two more for each 128, and a host buffer of the model's size if it has rounds.

**Errors of 15 to 50% (Z13)** let a run go on, as a review of the known bugs noted. A lower limit for any error would end runs over noise that steps average away, as they do the packing's. So the check now also takes the part of the error that four batches share, and fails if that is over 20% of the gradient, plus three times a nudge's effect. In ten parity problems and `text`, checked every 25 steps, it stayed under 0.4%. No pretrained language model was tried. A model that is over 20% off in one batch pays about twenty gradients for each check.

**A check that ran out of memory (Z13)** counted as passed, and cleared the failures before it. It now counts for nothing, and is tried again after 1, 2, 4 and at most 16 steps. That costs a peer which never has the room about two gradients in 16 steps. `test_a_check_that_runs_out_of_memory_is_made_later` shows it.

**Limits of the fix.** The slack from 15 to 20% is meant: this check ends a run, and a model founded at 14% must not be stopped at 16%. A peer that never has the memory for a check trains without one. A fault in what no weight reaches is seen only at founding.

**Tests.** `tests/tasks/exact/test_blind_spots.py`, and `test_founding_notices_a_gradient_of_the_right_length_in_a_wrong_direction` and `test_founding_checks_a_fresh_text_model_too_and_with_its_dropout` in `tests/tasks/exact/test_like_pytorch.py`.

## The check stopped a healthy student with rounded weights

**Found by** an independent test of models. An 8-bit student that had matched its frozen teacher under an L1 loss was stopped as 77% off.

**Cause.** In the reference the teacher's product is exact and the student's is plain, so the residuals were rounding and not zero. The nudge should have shown that rounding turns this gradient, but the quantizer swallowed it.

**Fix.** During a run the nudge and the common scale also apply to the result of each plain product. A wholly plain reference was the other idea, but it could leave other bits in a task's cache, and so get the peer banned.

**Cost.** The allowance is somewhat wider. Pythia-70M still passes, and still fails without the cure for attention. The other trials above were not repeated.

**Test.** `test_a_student_with_rounded_weights_that_matches_its_teacher_is_not_stopped` in `tests/tasks/exact/test_blind_spots.py`.

## The reference was noise too

**How it showed.** The check passed Pythia-14M without the cure for attention. We first blamed the limits.

**Cause.** The keys' shared part also defeats PyTorch's own float32 attention in that model. So a nudge moved the reference by most of its length, which excused any error. The same noise could make a sound exact gradient look wrong, at founding or in a run.

| Pythia-14M, on three sets of four batches | A nudge's effect | Error with the cure | Error without | Caught without |
|---|---|---|---|---|
| PyTorch's attention as it is | 78 to 96% | 56 to 61% | 135 to 232% | 2 of 3 |
| **with the keys' mean subtracted** | under 1% | 2% | 149 to 261% | 3 of 3 |
| in float64 | under 1% | 2% | 149 to 261% | 3 of 3 |

**Fix.** The reference subtracts the keys' mean, which leaves the softmax as it is. No exact gradient changed, nor an evaluation that takes no gradient. A model that writes its attention by hand keeps the noisy reference.

**Test.** `test_attention_is_judged_rightly_where_float32_itself_loses_the_scores` in `tests/tasks/exact/test_blind_spots.py`.
