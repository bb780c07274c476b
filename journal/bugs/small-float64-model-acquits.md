# Even a small model in float64 can acquit gross lies

**Found by** an independent test of the guards against liars, on real peers (H9). It was [known for large models](acquitted-liars-veto-steps.md) (Z44).

**How it showed.** A liar flipped the gradient of a classifier with 164,000 parameters, and was acquitted in 29 of 32 trials. Its gradients did not count.

**Cause.** A judge that doubts one value acquits every root. Such values are common where a gradient has many tiny ones and is sent with 8 bits.

**Open.** A judge could convict on a piece of which it is sure. That would ban a careless liar, and was not tried.

**Test.** `test_a_flipped_gradient_of_a_small_model_in_float64_is_convicted` in `tests/faults/test_unpunished.py` is expected to fail at that size.
