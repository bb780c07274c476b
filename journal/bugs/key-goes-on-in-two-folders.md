# A folder still went on alone after its key had moved to another

**Found by** reading, in an independent test of the operator's tools. Both cases then showed with a real only voter.

**How it showed.** After `init --from OLD --home NEW`, both folders trained on from the same step. And a retired folder went on alone once it was back in a successor that it had undone.

**Cause.** Founding in another folder left the old one as it was. `retire` covered only the present run and its ancestors.

**Fix.** `retire` covers every run in the folder, and such a founding retires the old folder before the new one has a ledger.

**Cost.** To go on in the old folder takes other voters or `--moved`, even if the founding was interrupted.

**Tests.** `test_a_successor_that_was_undone_is_retired_with_its_folder` and the next test in `tests/cli/test_restores.py`.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_successor_that_was_left_is_retired_with_its_folder`.
