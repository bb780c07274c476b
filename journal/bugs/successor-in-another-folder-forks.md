# A successor in a folder of its own hid the heirs from the next one

**Found by** an independent test of successors, on real peers.

**How it showed.** Three of four members left in turn, and the fourth trained on. The last to leave ran `init --from c --home n`. That successor needed the heir, so nobody was asked, and it took no step.
Then `init --from n --without HEIR` asked nobody either, and the next step got a second hash. With both successors founded in place, the second was refused.

**Cause.** The [check for heirs](successor-outvotes-the-heirs.md) goes back through the runs that took no step, but only under `earlier/`. It passed if it found no more there, or could not read one. A new folder has none.

The old folder had the same blind spot. It checks each new successor against those that it has undone, but knew nothing of one in another folder. So it founded a second one unasked, whatever the first had trained.

**Fix.** If the check ends at a successor without a step, whose earlier ledger the folder lacks or cannot read, a member founds or follows the next one only with `--at-step`. A retired folder founds one only with `--at-step` too.

An independent test of that fix flipped one bit in the earlier run's last step. The check then read the ledger up to the damage, and took its owner for a member that had stopped early. Such a ledger now counts as unreadable.

We did not follow the path in `founded_from` instead. That folder may have moved, trained on or been founded from a third, so the refusal would be needed anyway.

**Cost.** Both are asked even if nobody is ahead. So is an `init --from` with another `--home` that is run again after it had retired the old folder.
An earlier run of an older format is still left to the checks of its migration.

**Tests.** `test_nor_does_one_whose_ancestor_is_out_of_sight` and `test_so_does_one_in_another_folder` in tests/cli/test_last_vote.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
