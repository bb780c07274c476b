# The experts' balancing loss counted padding

**Found by** an independent test of tasks and data.

**How it showed.** On records of unlike lengths, the routers' step was off transformers' by 7 times its length.

**Cause.** The attention mask was all ones, and transformers also weighs that loss by it.

**Fix.** A model with `output_router_logits` gets a mask without each row's padding.

**Cost.** A run that 0.3.0 founded keeps the fault, since its bytes must not change. Its successor is mended.

**Test.** `test_the_experts_are_not_balanced_on_padding` in `tests/tasks/test_revised_tasks.py`. Its tests of stored runs pass on 0.3.0 too.
