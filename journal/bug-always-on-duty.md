# The last peers with whole batches audit for ever, and never contribute

**Found by** the project's own tests of leaving (K28).

**How it showed.** In a simulated lifetime, three peers abstained for 1,500 steps. It has not been seen on real peers.

**Cause.** `AuditRules.on_duty` ranks voters with a shrunk batch last, so the few others are always drawn. Duty replaces the gradient and is no miss, so they never shrink.

**Open.** Ignoring the batch's size in the draw when whole batches are scarce worked in a simulated trial. It is not in the product.

**Test.** `test_the_last_peers_with_whole_batches_contribute_too` in `tests/faults/test_stalls.py` is expected to fail.
