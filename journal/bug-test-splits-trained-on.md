# Test splits with common names were trained on

**Found by** an independent test of data (D13).

**How it showed.** `eval.jsonl`, `Test.jsonl` and `split=test/` went into the shards beside their training split.

**Cause.** The pattern for splits lacked those words, minded the case, and did not take `=` as a separator.

**Fix.** It knows them, in any case.

**Cost.** None.

**Test.** `test_only_the_training_split_is_read_whatever_it_is_called` in `tests/tasks/test_data.py`.
