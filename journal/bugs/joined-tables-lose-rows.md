# Arrow streams that were joined into one file lost all but the first

**Found by** an independent test of tasks.

**How it showed.** `init` read the first stream's rows, and said nothing of the others.

**Cause.** Arrow's reader stops at a stream's end mark, and nothing looked behind it.

**Fix.** Every stream is read. Joined files in Arrow's file format are refused by name, as is one without its footer. So are joined Parquet files, where the last footer could be applied to the first file's rows. That search reads only what lies behind the last row group.

**Test.** `test_tables_that_were_joined_into_one_file_lose_no_rows` in `tests/tasks/test_data.py`.
