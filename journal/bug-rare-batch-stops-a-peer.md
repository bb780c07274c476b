# A rare batch can stop a peer

**Found by** the project's own records (K43), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading, and then in the simulator.

**Cause.** It uses an operator, or writes a tensor, that founding never saw.

A batch that is not finite only in exact arithmetic did the same. The batch stayed due, so a restart met it again.

No trial at founding can see every batch, and the task has no right answer to give for such a one: PyTorch's own operator would give bytes that an auditor bans, and a write to a fixed tensor has no place in the vector.

**Fix.** The peer skips such a batch and logs the cause, [as its checkers do](bug-hidden-state-stops-a-checker.md). To skip many would [train a wrong model](bug-empty-selection-skipped.md), so a peer stops with the cause once 8 of its last 32 batches were of that kind.

**Cost.** The model does not learn from the skipped batches. A successor with `arithmetic = "plain"` learns from those that lacked an operator.

**Tests.** `test_a_bad_batch_is_skipped_and_logged` and `test_a_peer_whose_task_refuses_many_batches_stops_and_says_why` in `tests/faults/test_bad_batches.py`, and `test_an_operator_that_one_batch_in_a_million_needs_stops_no_peer` in `tests/tasks/exact/test_founding.py`.
