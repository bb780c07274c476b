# `status` did not say that a peer drops a certified block, or that its work raises errors

**Found by** an independent review of the code.

**How it showed.** With an error in a rule, a peer stood still. It said that it was taking part, or that no block had come.

**Cause.** `Chain.extend` passed over a block that it found invalid without a word. Other errors were logged as `mishandled`, which `status` did not show.

**Fix.** A block that fails after its certificates have passed is logged as `unfollowed`, at most once a minute. No signature covers the proof of audit, so that must hold too, or any neighbour could raise the alarm by stripping it.
`status` shows this until the next block, and the last `mishandled` error until a block comes ten minutes later (`node/overview/alarms`). `join` prints both.

**Tests.** `tests/monitoring/test_silent_trouble.py`, and `test_a_commit_with_a_spoilt_proof_is_dropped_without_an_alarm`.
