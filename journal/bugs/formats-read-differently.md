# The same records meant something else in another file format (FR3, FR5, OU6, row 19)

**Found by** independent tests with public bug reports and with the files of the usual libraries.

**How it showed.** Tokens and conversations in CSV cells were learnt as text. Two quotation marks joined the rows of a TSV file. A float32 answer of 3.8 became 3.799999952316284. Calls that a table had written as JSON kept other tools' arguments as nulls. Gemini's calls were refused.

**Cause.** Any string that the reader did not recognize was text, and each format had been tested by itself.

**Fix.** Printed lists of tokens are decoded, or refused if NumPy has shortened them. A string under a conversation's name is refused unless it is messages in JSON, or `field` names it and it has no roles. A TSV record is refused if each of its lines looks like a row, which also refuses a sound TSV file of one column with line breaks in it. Short floats keep their shortest spelling. Nulls are dropped if a question has null `tool_calls`, which shows that a table wrote the record.

A column named `text` is always text.

Calls in a `completion` kept their nulls, since no single record showed the table. They are now dropped if all of a file's calls have the same keys, and either two tools each use an argument that the other never does, or a tool's schema has a null property. The reader looks 1,000 records ahead, and refuses a file in which that shows only later.

**Limit.** Without those signs, as with one tool and an optional argument, a table and a writer that means its nulls give the same bytes. The nulls are then kept.

**Test.** `tests/tasks/test_formats.py` reads 12 kinds of record in 10 spellings.
