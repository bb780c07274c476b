# Arrow streams that were joined into one file lost all but the first

**Found by** an independent test of tasks.

**How it showed.** `init` read the first stream's rows, and said nothing of the others.

**Cause.** Arrow's reader stops at a stream's end mark, and nothing looked behind it.

**Fix.** Every stream is read. Joined files in Arrow's file format are refused by name, as is one without its footer. So are joined Parquet files, where the last footer could be applied to the first file's rows.

**That fix crashed on sound Parquet files**, as an independent test of it found with files from pandas, Polars and DuckDB. It decoded the statistics of every column, which fails for a time in nanoseconds or beyond the year 9999. Only the offsets are read now.
The same test showed that Polars' Arrow files had always been refused as unreadable, since they hold no valid stream. Such a file is now read from its footer.

**It still lost rows**, as an independent test of recent fixes found. The search for a seam began behind the last row group, by the last footer's offsets, and so missed it if the second file was the larger. The whole file is now searched, which costs one more read of it. A seam counts only behind a footer that Arrow can read, so a text may hold the mark. A stream behind a file from Polars is a seam too.

**Tests.** `test_a_seam_between_parquet_files_is_found_anywhere_and_only_behind_a_footer`, `test_a_parquet_column_that_python_cannot_hold_is_left_alone`, `test_an_arrow_file_whose_schema_is_only_in_its_footer_is_read` and `test_tables_that_were_joined_into_one_file_lose_no_rows` in `tests/tasks/test_data.py`.
