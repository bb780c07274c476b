# A leaver took the last copy of the data with it (NE2, BA1, BA7)

**Found by** independent tests of the network, of what a step computes and of storage.

**How it showed.** In each case the commands reported success, and the manual then allowed deleting the folder.

- A volunteer with the only copy left while an archive was still copying, and 288 of 458 shards were lost.
- An organizer stopped after scheduling new data, which nobody had fetched. The run stood still once the amendment took effect.
- With unequal disks, a quarter of the shards had no copy although the volunteers had room for twice the data.
- `status` counted a damaged shard as held.

**Cause.** A leaver took a pause in the requests, or the end of a minute, as a sign that its data was copied. It and `status` looked only at the present data, and `status` only at the names of files. Each keeper chose its shards as if all disks were like its own.

**Fix.** A leaver [collects receipts](../evidence-before-a-stop.md) for the present and the pending data, asks members with room to take the rest, and stays while that gains. It names what is left, and exits with an error. An archive fetches new data as soon as its amendment has passed. `status` hashes the shards, for at most two seconds. That entry has the costs.

**One member's word.** At first one receipt settled a shard, although its giver may be a liar. We had called that a limit, since most runs lack the room for more copies than there are liars. But a leave need not succeed. It now takes one of three things, and asks members for further copies until it has that:

| Receipts from | Why that is enough |
|---|---|
| More members than may be hostile, up to seven | It is the rule for the last step |
| All three of the shard's keepers | No liar can choose its shards, and the run relies on those three at any other time. Seven copies would seldom fit |
| A source | The data is its own |

A stop still goes by one receipt, since its folder is kept. The cost is that the last source of a run with seven or more members needs room for two copies among the others, or for three from fourteen members on.

**The first model.** An archive's receipts covered its steps, but not the model from which they are replayed. That now counts as the step at which the run began. An archive that came late fetches it when a leaver asks.

**Limit.** Seven liars among a leaver's links, or three that are all the keepers of one shard, can still make it be lost. No evidence can show that a member will keep a file, so only more copies than there are liars would rule that out, and a large run has no room for them.

**Test.** `test_no_history_of_leaves_loses_a_shard_with_a_folder_that_may_be_deleted` and the tests after it in `tests/faults/test_debts.py`, and `tests/cli/test_debts.py`. The two tests whose names begin with `test_no_shard_is_lost_although` have the liars.
