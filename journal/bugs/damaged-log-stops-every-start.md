# One flipped bit in the event log ended every start (F5)

**Found by** an independent test of recovery and storage.

**How it showed.** `join` ended with "KeyError: 'step'".

**Cause.** The peer trusted the fields of any line that parsed, and so did `leave`.

**Fix.** Both skip a line without a whole number in that field. `verify` still reports altered lines.

**Cost.** None.

**Test.** `test_a_flipped_bit_in_the_log_stops_no_start` in `tests/cli/test_one_damaged_file.py`.
