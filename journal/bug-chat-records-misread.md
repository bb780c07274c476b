# Conversations in a string are trained on as JSON, and `tools` are dropped

**Found by** an independent test of data (D14).

**How it showed.** The shards held raw JSON without a mask, or prompts without their tools.

**Cause.** Any string counts as text, and only one field of a record is read.

**Open.** No fix has been tried.

**Test.** `test_a_conversation_in_a_string_is_not_trained_on_as_json` in `tests/tasks/test_hf_recipes.py` is expected to fail.
