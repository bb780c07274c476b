# Pruning

## The problem

Four things grew with a run's age: the ledger, by 53 kB a step at 1,800 members; the packs, by a file a step until `--disk-gb` was full, all listed at each start; the log, up to 128 MiB; and the exhibits of every trial.
[Volunteering](../docs/volunteering.md#what-a-peer-keeps) lists what stays now.

## The design

The ledger is unbroken from a *first* height on, and a few *kept* blocks lie before it. That height and their number are written in the transaction that deletes, so a missing block is either pruned or lost.
The state after each *base*, the block that first publishes a checkpoint, is a pack. It is written before its block, and served, scrubbed and counted like any other.
`upkeep.Keeper` prunes a checkpoint's packs, and `horizon.Horizon` then the blocks, the states and the exhibits, in that order. So on a full disk the packs make the room that SQLite needs to delete.

| Choice | Chosen | What lost, and why |
|---|---|---|
| Where a state goes | a pack of its own, numbered by height | the checkpoint's pack: that is written before the base exists, and not at all by a peer whose model lags. The database: each start checks that table in full |
| The cached state | stays | without it a restart would replay up to a checkpoint's blocks, which are thousands in a run of slow steps |
| How much history | at most 1,024 steps, counted in held checkpoints | counted from the present step, a member that returns would delete its last model before it had fetched a newer one |
| Blocks under a tight limit | 1,024 or 3 MiB, even without their aggregates | only those of two checkpoints: a quick swarm makes them in three seconds, so every restart would need a snapshot |
| Old blocks that stay | rows before the first | a pack for each would need a second way to read a block |
| A ban | its accusation's and its verdict's blocks | with the state before it, as the jury knew it, each would take up to 9 MB. A retrial needs only the members' keys. Who sat on the jury cannot be checked again |
| Hops | a base stays if its successor lacks signers from *every* roll since the last hop, with a quarter to spare | comparing with the last hop's roll alone keeps none while one founder stays, although a member who joined later knows a larger roll and needs more signers |
| The database's file | `VACUUM` once it is half unused | `auto_vacuum` moves the tables' first pages, on which the rescue of older folders relies |
| An old damaged block | the ledger begins after it, if a later state allows | fetching it again waits for ever once the others have pruned it |
| The log | 2 MiB twice, and thinned losses | at 64 MiB it would be nine tenths of a small model's folder. `local` keeps that size, since outside checks read its logs from the start |
| `local`'s report | reads the ledger every 32 steps | peers that never prune would leave pruning out of every fault test |
| Credit | 8 bytes a member in the state | a tally beside the ledger would differ between peers that joined at different times |

These rivals were rejected on paper, and none was built.

## Wrong guesses

- With its record of the first height damaged, a young pruned ledger looked like a whole one with holes, and its peer went back to block 1. The oldest stored state now tells the two apart.
- A peer whose ledger is over its limit takes a break, and only a running peer pruned. So a former archive would never have started. `join` now prunes it first.

## Crashes

`test_pruning_that_is_cut_short_at_any_point_loses_nothing` kills a process before each kind of change in three rounds of pruning, with `VACUUM`. Each folder is restarted and verified as it is, and again
with a random half of its unsynced pages and names undone. With SQLite's syncs turned off, the test fails.

## Sizes

`benchmarks/signed_state.py state`, with 5% of inputs missing. The last column is what `join` asks for at least. It is a bound by formula, with 8 hops, a half unused database and the log.

| Members | Dataset | Block, kB | State, kB | 100,000 blocks, MB | Room at any age, MB |
|---|---|---|---|---|---|
| 100 | no | 8.2 | 65 | 820 | 16 |
| 100 | yes | 8.2 | 485 | 820 | 20 |
| 1,800 | no | 53 | 1,453 | 5,250 | 49 |
| 1,800 | yes | 53 | 9,098 | 5,250 | 155 |

Bans come on top, with two blocks and the exhibits of each. The state still grows by 200 bytes for each member ever admitted.
