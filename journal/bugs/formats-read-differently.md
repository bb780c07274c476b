# The same records meant something else in another file format (FR3, FR5, OU6, row 19)

**Found by** independent tests with public bug reports and with the files of the usual libraries.

**How it showed.** Tokens and conversations in CSV cells were learnt as text. Two quotation marks joined the rows of a TSV file. A float32 answer of 3.8 became 3.799999952316284. Calls that a table had written as JSON kept other tools' arguments as nulls. Gemini's calls were refused.

**Cause.** Any string that the reader did not recognize was text, and each format had been tested by itself.

**Fix.** Printed lists of tokens are decoded, or refused if NumPy has shortened them. A string under a conversation's name is refused unless it is messages in JSON, or `field` names it and it has no roles. A TSV record is refused if each of its lines looks like a row, which also refuses a sound TSV file of one column with line breaks in it. Short floats keep their shortest spelling. Nulls are dropped if a question has null `tool_calls`, which shows that a table wrote the record.

A column named `text` is always text.

**Open.** Where nothing shows that a table wrote a record, as in a `completion` that holds only calls, its null arguments are kept and learnt, since JSON may mean them. `test_calls_alone_lose_the_nulls_that_a_table_gave_them` is a strict expected failure.

**Test.** `tests/tasks/test_formats.py` reads 12 kinds of record in 10 spellings.
