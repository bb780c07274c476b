# Once the roll had outgrown the layout, sleepers were shut out (F1)

**Found by** an independent test of recovery and snapshots.

**How it showed.** A seventh member joined while four slept. Whoever then slept until its blocks were pruned could prove no snapshot, even with a renewed line.

**Cause.** The known roll allowed for the faulty of all seven, and so asked for three signers. The layout had one or two voters.

**Fix.** Until a layout has the new bound, the known roll is that of the members whom the present one has counted, with its bound.

**Cost.** Meanwhile a snapshot is as easy to forge as it was before the roll grew.

**Test.** `test_a_sleeper_returns_by_a_snapshot_while_the_roll_is_too_large_for_the_layout` in tests/faults/test_census.py.
