# After a rescue of the database, the step with the lowest loss was pruned

**Found by** an independent test of storage (F9).

**How it showed.** A bit flipped in SQLite's header. The peer resumed, and within 100 steps had deleted its best step.

**Cause.** A rescue copied only the blocks and caches, so the next loss passed for the lowest.

**Fix.** The rescue copies that record too. If the record itself is gone, the next start takes the lowest loss in the log among the steps still held. The log's summary keeps its lowest loss when it is thinned.
With a moving average the log has the average's loss, and after new data the summary may lack the best step, so the choice can then be a step nearby.

**Cost.** A start without that record reads the log once.

**Test.** `test_a_rescue_keeps_the_record_of_the_lowest_loss` and `test_without_that_record_a_long_log_names_the_best_step_that_is_held` in `tests/node/test_database_header.py`.
