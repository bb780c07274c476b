# The user's words count in the loss with some chat templates

**Found by** an independent test of data (D5).

**How it showed.** The export recited a user's question word for word.

**Cause.** An answer is found by comparing renderings of the conversation's start and of the whole, which some templates make differently.

**Open.** No fix has been tried.

**Test.** `test_no_question_counts_if_the_template_moves_the_system_prompt` in `tests/tasks/test_hf_recipes.py` is expected to fail.
