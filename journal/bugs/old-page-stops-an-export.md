# A damaged page of old blocks stopped an export

**Found by** an independent test of recorded loads, in which two of seven peers finished the run and could not export.

**How it showed.** With one 4 kB page of early blocks zeroed in `ledger.sqlite`, `export` said that the file was damaged, although the last model was whole. Damage within a block did no harm. Nothing was lost.

**Cause.** A reader checked every page of the database as it opened it.

**Fix.** `export` checks only what it reads. With each of a folder's 26 pages zeroed in turn, it wrote the same bytes 17 times, and refused by the file's name 9 times.
The other readers still check every page, and refuse by name. `init --from` must know that the folder hides no later block or vote. The manual now says that `join --repair` rescues the database.

**Cost.** None.

**Test.** `test_a_zeroed_page_of_old_blocks_stops_no_export` in `tests/cli/test_one_damaged_file.py`.
