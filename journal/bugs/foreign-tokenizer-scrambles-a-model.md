# Another family's tokenizer scrambled a pretrained model

**Found by** an independent test of tasks and data.

**How it showed.** `init` advised a chat model's tokenizer, and took any. The loss on text that the base knew went from 0.02 to 6.6.

**Cause.** Nothing compared `tokenizer` with the model's own.

**Fix.** `init` refuses one in which over 2% of the model's ordinary tokens have other numbers. Its advice names the family.

**Cost.** A model that comes without a tokenizer cannot be checked.

**Test.** `test_pretrained_weights_refuse_a_tokenizer_with_other_numbers` in `tests/tasks/test_mismatched_inputs.py`.
