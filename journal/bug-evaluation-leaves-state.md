# What an evaluation left behind got honest peers banned

**Found by** an independent test of the clients and connectors.

**How it showed.** A script's `metrics` switched augmentation off, divided by zero, and never switched it on again. Two of four identical peers were banned by step 26.

**Cause.** Peers evaluate at different steps, and the state was compared only around gradients. Going on after an error in `metrics` made that easy to meet.

**Fix.** `tasks/traces.py` takes snapshots around each evaluation. If one leaves a change that the next gradient does not overwrite, the peer discards that gradient and builds the task anew. It compares up to 16 gradients of the old build and the new one. If they agree, the changed names count as harmless from then on. Otherwise it warns, and builds anew each time.

Undoing the changes was considered and dropped: it would break a cache whose size is kept beside it.

**Cost.** Four snapshots for each evaluation. A task that keeps a score is built once more after each start, and one whose evaluations do harm after each of them.

**Limits.** A name that did no harm in those gradients is trusted, so a counter of evaluations that matters only later gets through. So does what no snapshot sees. Both are cases of [rare hidden state](bug-rare-hidden-state.md).

**Test.** `tests/tasks/test_traces.py`.
