# An archive kept gaps that other archives could fill

**Found by** a run of 1,800 peers, in which two of three archives that had slept stayed incomplete.

**Cause.** It asked only its links, newest step first, and waited at the first that none of them had.

**Fix.** It [fetches the oldest step that is still to be had, passes over those that are not, and dials the roll in turn](../filling-gaps.md). Each step takes one more round trip.

**Tests.** Those of lost steps and of dialling in `tests/faults/test_archives.py`.
