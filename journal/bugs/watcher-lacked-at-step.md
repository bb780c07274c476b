# A watcher could not follow a successor that gave up steps

**Found by** an independent test of the operator's tools.

**How it showed.** It was told to add `--at-step`, which `watch` refused.

**Cause.** `watch` did not share that option of `join`.

**Fix.** It does now.

**Cost.** None.

**Test.** `test_a_watcher_can_follow_a_successor_that_gives_up_steps` in tests/cli/test_successor_claims.py.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_watcher_can_follow_a_successor_that_lacks_its_steps`.
