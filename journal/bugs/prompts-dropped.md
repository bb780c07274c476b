# Prompts were dropped, and a CSV file was learnt with its commas

**Found by** a trial as a new user.

**How it showed.** For records with `prompt` and `completion`, `init` advised setting `field` to one of them, and then trained without the other. A CSV file was one document, with its ids and labels.

**Cause.** The reader took one field of each record, and said nothing of the others.

**Fix.** It [reads the usual shapes](../reading-data.md), reads an answer with its prompt, and names each field that it leaves out.

**Tests.** `test_the_prompt_is_read_and_the_answer_is_learnt` in `tests/tasks/test_shapes.py`, and `test_a_csv_file_gives_its_text_column` in `tests/tasks/test_records.py`.
