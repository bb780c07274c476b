# A named `config` with another `tokenizer` cut answers at an ordinary token

**Found by** an independent test of tasks and data.

**How it showed.** The configuration ended texts with token 0, which was `!` in the tokenizer. Nothing after a `!` was trained on. The held-out loss was 0.05, and that of the whole answer 6.8.

**Cause.** Only a `config` table was fitted to the tokenizer.

**Fix.** A named one takes the tokenizer's first, last and padding tokens too, and grows to its vocabulary. It stays as it is if its own tokenizer has the same numbers, since it may list further stops.

**Cost.** A stored run keeps its cut answers, so found it again.

**Test.** `test_a_named_configuration_takes_the_numbers_of_another_tokenizer` in `tests/tasks/test_mismatched_inputs.py`.
