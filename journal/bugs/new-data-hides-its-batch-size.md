# A member was not told that new data has batches of another size

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** An amendment or a successor with batches of a fifth of the size was described only as "the data is new".

**Cause.** Streamed data fixes the size of its batches, whatever the task's options say, and one sentence stood for all its fields.

**Fix.** The notice gives both sizes in bytes, and both numbers of parts, if they differ. Only the task knows how many rows that is.

**Test.** `test_the_data_is_called_new_only_if_what_is_trained_on_differs` in `tests/node/test_changes.py`.
