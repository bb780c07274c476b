# A passing spell of errors can give up sound batches, or end the run

**Found by** a second reading of the tests that changed with format 7.

**How it shows.** A task raises an error for a while on every batch except those that it was founded on, as when it reads from a service that is down.
If that lasts for four tries at the last batches of a run by `epochs`, they are left out. If it lasts until 68 batches have failed with no step between, a lone peer's run ends as failed. That number is 64 plus four steps' batches.
Format 6 went on after 150 failed tries, and gave up no batch.

The run names the batches and exits with 2, and no saved step is lost. A lack of memory, missing data, and an error that hits the founding batches too give up no batch.

**Cause.** The ledger counts failed tries, and not time (`rules/queue.py`). When no other batch is left, the postponed ones are dealt again at once. So four tries can pass within a second.

**Open.** Retries that have no step between them should wait for the ledger's clock, and so should the end of a run as failed. That changes the ledger's rules, and was not tried.

**Tests.** The two strict expected failures in `tests/faults/test_failing_batches.py`. Spells of 21 tries at step 28 of 40, of 5 at step 39 and of 3 at step 40 cost no batch.
