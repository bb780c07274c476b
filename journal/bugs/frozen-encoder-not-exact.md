# A frozen encoder in evaluation mode could not train exactly

Found by an independent test of the fixes to the connectors to users' models. An exact run with a frozen `nn.TransformerEncoder` in `eval()` could be neither founded nor migrated.

**Cause.** Such a part had begun to stay in evaluation mode. There PyTorch takes fused operators, also for `nn.MultiheadAttention`, and those have no exact version.

**Fix.** An exact task turns that fast path off while it holds parameters. That includes evaluation, which could otherwise leave plain bits in a frozen part's cache.

**Cost.** Such layers evaluate without the fused operators in exact runs.

**Tests.** `test_frozen_attention_in_evaluation_mode_trains_exactly` and `test_an_evaluation_leaves_exact_bits_in_a_frozen_encoders_cache` in `tests/tasks/test_modes.py`.

The same test of the fixes found that a cached output of such a layer got honest peers banned, since evaluation filled the cache on the fused path. This fix ends that too, and its case passes.

**An encoder that the optimizer lacks,** found by an independent test of the fixes. The fast path gives zeros at padded positions, and the ordinary one does not. PyTorch takes the ordinary one for such an encoder, but a swarm freezes it. With a mean over all positions, a plain run had a loss of 0.790 for PyTorch's 0.765, as in 0.3.0, and [the trial of freezing](freezing-changes-the-training.md) then refused the script in every arithmetic. That trial now runs without the fast path. In a new run, such an encoder zeroes those positions only without autograd, as in its script. `test_an_encoders_padded_positions_are_as_in_pytorch` in `tests/tasks/test_script_side_effects.py` shows both.

An independent test of that fix found it too wide. PyTorch decides by the first layer alone, so a frozen encoder whose last norm was lacked trained another model than in 0.3.0. Only the first layer counts now (`test_only_an_encoders_first_layer_decides_that`).

**Padded positions in an exact run.** Where the script itself takes the fast path, an exact run does not. A model that read the padded positions then trained on other values, for a loss of 0.793 instead of 0.799. Now [the test against the script's loop](../loop-test.md) sees that, also for a script without a loop, and founding goes on to an arithmetic that agrees. See `test_a_frozen_encoder_whose_padding_is_read_gets_an_arithmetic_that_keeps_it` in `tests/tasks/test_script_loop.py`.
