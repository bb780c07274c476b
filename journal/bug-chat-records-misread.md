# Conversations in a string are trained on as JSON, and `tools` are dropped

**Found by** an independent test of data (D14).

**How it showed.** The shards held raw JSON without a mask, or prompts without their tools.

**Cause.** Any string counts as text, and only one field of a record is read.

**Fix.** If a file's first string looks like a list of messages, all of its strings are decoded as JSON, or refused. That is never tried under `field = "text"`, and a later
record decides nothing, since a corpus of code may hold such a document. `tools` go to the template, without the empty keys that a table adds.

**Test.** `test_a_conversation_in_a_string_is_not_trained_on_as_json` and `test_the_tools_beside_a_conversation_reach_its_prompt` in `tests/tasks/test_hf_recipes.py`.
