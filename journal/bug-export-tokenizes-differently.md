# The export of a Qwen2 architecture tokenizes differently

**Found by** an independent test of data (D9).

**How it showed.** A sentence had 39 tokens in training and 45 with the export.

**Cause.** transformers chooses the tokenizer's class by the configuration beside it, and founding does not load its own tokenizer back.

**Open.** No fix has been tried.

**Test.** `test_the_export_tokenizes_as_the_training_did` in `tests/tasks/test_hf_recipes.py` is expected to fail.
