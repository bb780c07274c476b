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

**Cost.** Founding a fresh built-in model takes two more gradients.

**Still open.** The comparison is not repeated during the run, so weights that become badly conditioned later go unnoticed. It looks at one batch, and at the whole gradient and not each tensor's.

**Tests.** `test_founding_notices_a_gradient_of_the_right_length_in_a_wrong_direction` and `test_founding_checks_a_fresh_text_model_too_and_with_its_dropout` in `tests/tasks/exact/test_like_pytorch.py`.

For the open parts, two cases of `test_founding_notices_a_reversed_gradient` in `tests/tasks/exact/test_blind_spots.py` are expected to fail: one tensor, and other batches. Later weights have no test.
