# Five kinds of record trained something other than their answers

**Found by** [a trial with fresh data files](../fresh-scripts-and-data.md).

| The record | What was learnt | What happens now |
|---|---|---|
| `messages` that end with the user's turn, beside a `response` | only the earlier answers | `init` asks for `field = "response"` |
| `instruction`, `text` and `output` | only `text` | `init` asks for `field`, unless the text holds the answer |
| An `output` that quotes another conversation in JSON | that conversation's turns | `init` refuses it, and says how to write it |
| An answer with `"train": "false"` | that answer | It is left out of the loss |
| The second row of column names in two joined CSV files | the names, as an example | `init` names the line |

In the first two cases, `init` named the answer's field among those that it left out. In the others it said nothing.

**Cause.** The reader chose a layout from the names of the fields, and compared too little of their values with that choice.

**Tests.** `test_an_answer_beside_the_main_field_is_never_passed_over`, `test_an_answer_that_quotes_another_conversation_does_not_become_its_turns` and `test_a_switch_that_is_written_as_text_still_leaves_an_answer_out` are in `tests/tasks/test_shapes.py`. `test_the_column_names_of_joined_csv_files_are_not_learnt` is in `tests/tasks/test_records.py`.
