# A leaver took the last copy of the data with it (NE2, BA1, BA7)

**Found by** independent tests of the network, of what a step computes and of storage.

**How it showed.** In each case the commands reported success, and the manual then allowed deleting the folder.

- A volunteer with the only copy left while an archive was still copying, and 288 of 458 shards were lost.
- An organizer stopped after scheduling new data, which nobody had fetched. The run stood still once the amendment took effect.
- With unequal disks, a quarter of the shards had no copy although the volunteers had room for twice the data.
- `status` counted a damaged shard as held.

**Cause.** A leaver took a pause in the requests, or the end of a minute, as a sign that its data was copied. It and `status` looked only at the present data, and `status` only at the names of files. Each keeper chose its shards as if all disks were like its own.

**Fix.** A leaver [collects receipts](../evidence-before-a-stop.md) for the present and the pending data, asks members with room to take the rest, and stays while that gains. It names what is left, and exits with an error. An archive fetches new data as soon as its amendment has passed. `status` hashes the shards, for at most two seconds. That entry has the costs.

**Limit.** One member's receipt settles a shard, and that member may be a liar. No evidence can show that a member will keep a file, and most runs lack the room for more copies than there are liars. `test_no_shard_is_lost_although_the_only_member_with_room_is_a_liar` is expected to fail.

**Test.** `test_no_history_of_leaves_loses_a_shard_with_a_folder_that_may_be_deleted` and the tests after it in `tests/faults/test_debts.py`, and `tests/cli/test_debts.py`.
