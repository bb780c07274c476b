# Following a successor lost good steps, history and shards

**Found by** an independent test of the operator's tools.

| Showed | Cause | Fix |
|---|---|---|
| After a run diverged at step 200, a member followed a successor from step 26 | A bad last step let any start pass | The successor must have the member's last good step. The member is told which steps are given up |
| `join LINE --archive` first pruned 96 of 118 aggregates | It made room by the settings on disk, and not the new ones | It goes by the new ones |
| A repeated `init --from --home` kept a half-copied shard, and the run stalled | Shards were copied to their final names, and only their presence was checked | A copy gets its name once it is whole, and a founder hashes its shards |
| After a kill while following, the next start reported a second ledger | The old invitation's block was forgotten only after the swap | The swap itself forgets it |
| An archive without `settings.json` pruned itself | A missing file meant the defaults | A folder with packs then needs `--archive` or `--disk-gb` |

**Cost.** Members whose machines judge another step the last good one refuse each other's successor, and must follow the one with the latest. `init --from` reads all the data once more.

**Tests.** In tests/cli/test_successor_chains.py, the five from `test_a_diverged_run_gives_up_only_the_steps_after_its_last_good_one` on.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_member_that_stopped_as_the_loss_rose_follows_a_diverged_run_on_its_owners_word`.
