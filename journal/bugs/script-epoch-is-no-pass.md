# A script's epoch was no pass over its rows

**Found by** a script whose weights count how often each row is used.

**How it showed.** With `epochs=1`, one peer reached 64% of the rows, and two peers 87%. After three epochs over 100 rows, some had never counted and one had counted seven times.

**Cause.** Each batch was drawn by itself from any place in any epoch, which is sampling with replacement.

**Fix.** In a new run [the ledger deals the script's batches](../loop-test.md#dealing-the-rows), each of them once. A stored run draws as it began, because its gradients must keep their bytes. No fix can reach it, so there is no expected failure.

**Tests.** `tests/tasks/test_script_rows.py`.
