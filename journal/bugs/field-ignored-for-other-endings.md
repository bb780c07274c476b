# `field` was ignored for a file with an unknown ending

**Found by** an independent test of tasks and data.

**How it showed.** With `field = "messages"`, a run trained on the raw JSON of `chat.jsonl.1`.

**Cause.** Any unknown ending means plain text, and only CSV asked whether `field` had an effect.

**Fix.** `init` refuses a plain file whose first line is a record with that field, a `field` by which no file is read, and any `field` that is given for CSV.

**Cost.** Raw JSON with the key `text` in its first line can no longer be trained on as plain text.

**Test.** `test_records_under_another_ending_are_not_taken_for_text` and `test_a_field_that_has_no_effect_is_refused` in `tests/tasks/test_mismatched_inputs.py`.
