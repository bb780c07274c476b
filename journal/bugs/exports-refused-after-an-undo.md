# After `init --undo`, `--export-every` refused the member's own exports

**Found by** an independent test of the operator's tools. It came with the fix for [another run's exports](exports-of-another-run.md).

**How it showed.** A member followed a successor that took no step, and went back. `join --export-every` then exited, since the folder "has the exports of another run". So it did in a second successor.

**Cause.** The record had taken the successor's id, and only the present run and its ancestors were accepted.

**Fix.** So is a successor that the folder has given up. Its exports stay up to the last step that the two runs share.

**Test.** `test_exports_go_on_after_a_successor_that_was_undone` in `tests/cli/test_export_every.py`.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_exports_go_on_after_a_successor_that_was_left`.
