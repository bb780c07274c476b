# Tool calls and the later parts of an answer got no loss (OU3, OU4, OU8)

**Found by** an independent test of the product against published chat templates.

**How it showed.** With gpt-oss's template, none of 200 calls was learnt if a sentence stood beside them, and a call with reasoning was refused. With Inkling's, only the reasoning was learnt, and the export stopped before it answered.

**Cause.** The end of an answer was found by a mark in its text, which a template may hide or forbid beside a call. The first added token after an answer was taken for the end of the turn. Nothing checked the result.

**Fix.** The mark goes into the call's name. A token ends the turn only if none of the model's own stops does. Each conversation is [encoded again with its marks](../reading-data.md#two-checks-on-every-conversation), and refused unless exactly those of the answers are learnt. Encoding conversations takes about two and a half times as long.

**Test.** `test_answers_are_learnt_whole_after_the_prompt_of_real_use_or_refused` in `tests/tasks/test_chat_properties.py`.
