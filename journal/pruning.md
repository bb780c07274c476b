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
- The first formula for the ledger's room took 1 kB for a beat, which has under 400 bytes, and doubled all. With slow steps and 1,024 of them to a checkpoint, it asked for 1.3 GB and turned a default volunteer away.

## Long runs

`benchmarks/long_run.py`: real peers under `join`, with 500 floats, on a machine whose load was 30 to 57 on 32 cores. Each cell with a range has three tries. Disk and memory are the organizer's.
The four peers met a kill or a newcomer every 1,000 steps. The lone one met a newcomer every 7,000, and was itself restarted at each row. Both ran the code that first joined from a signed state, with pruning on.

| Peers | Step | Disk, MB | Memory, MB | Restart, s | Newcomer, s | Newcomer's memory, MB |
|---|---|---|---|---|---|---|
| 4 | 3,000 | 7.2 | 97 | 1.1 to 1.8 | 1.9 to 2.3 | 85 |
| 4 | 10,000 | 7.2 | 105 | 1.4 to 1.5 | 2.0 to 2.4 | 85 |
| 4 | 20,000 | 7.8 | 108 | 1.7 to 3.5 | 2.9 to 3.2 | 85 |
| 4 | 30,000 | 8.5 | 111 | 1.1 to 1.5 | 1.9 to 2.3 | 85 |
| 1 | 3,000 | 7.2 | 94 | 1.1 to 1.2 | 2.4 to 2.7 | 84 |
| 1 | 30,000 | 8.0 | 108 | 1.0 to 1.1 | 2.0 to 2.1 | 85 |
| 1 | 60,000 | 7.1 | 110 | 0.9 to 1.1 | 1.9 to 2.5 | 84 |

The row of step 20,000 came near the highest load. The disk swings by the 2 MiB of the log.
Three peers on commit 3b326605, with beats and lines, went from 7.5 to 8.2 MB of disk and from 96 to 102 MB of memory between steps 3,000 and 8,000.

Later runs met a newcomer every 2,500 steps, or with two peers either that or a kill, under a load of 30 to 210. The organizer of the two was never restarted.
The lone peer was also stopped at step 75,000, since its code was changed under it by mistake, and went on with the code that it began with.

| Peers | Commit | Step | Disk, MB | Memory, MB | Restart, s | Newcomer, s | Newcomer's memory, MB |
|---|---|---|---|---|---|---|---|
| 1 | d23f4b3a | 3,000 | 7.3 | 94 | 1.4 to 1.8 | 2.0 to 2.4 | 86 |
| 1 | | 30,000 | 7.7 | 97 | 1.4 to 1.7 | 2.0 to 3.3 | 85 |
| 1 | | 60,000 | 8.6 | 103 | 1.3 to 1.6 | 2.3 to 2.6 | 85 |
| 1 | | 100,000 | 8.5 | 104 | 1.2 to 1.7 | 2.1 to 2.6 | 85 |
| 2 | b1a65732 | 3,000 | 7.6 | 94 | 2.0 | 2.7 to 3.1 | 84 |
| 2 | | 30,000 | 8.5 | 101 | 1.3 to 1.9 | 2.6 | 85 |

**The rise in memory is no leak.** A lone peer was probed each minute from step 5,700 to 39,000. What malloc had in use stayed between 17.3 and 18.8 MB, and Python's blocks between 297,000 and 325,000, both without a trend.
Freed memory that malloc keeps rose from 17.8 to 22.1 MB, in a few jumps, and the process's own pages by 6 MB. A peer asks malloc to keep freed buffers, so we left it.

One run of two peers ended at step 18,700, as the benchmark waited in vain for a restarted peer that was in fact training. Its log had rotated twice unread, which gives the file its old inode again, so the benchmark had most likely skipped the line.

With 100,000 floats and the least limit, 26.7 MB, a lone peer took at most 14.5 MB in 7,000 steps. It made 20 steps a second, and so pruned its recent steps before `verify` had come to replay them, which `verify` said.

`join` foretold 73 kB and 4.01 MB of writes a step for 500 and 3M floats among four peers. The kernel counted 61 kB and 4.03 MB. Both then included a saved bundle. The share of mapped files was not measured.
One of two peers with 100,000 floats and a limit of 28 MB held at most 11.9 MB. It wrote about 130 kB a step, where `join` had foretold 148.

## Crashes

`test_pruning_that_is_cut_short_at_any_point_loses_nothing` kills a process before each kind of change in three rounds of pruning, with `VACUUM`. Each folder is restarted and verified as it is, and again
with a random half of its unsynced pages and names undone. With SQLite's syncs turned off, the test fails.

## Sizes

`benchmarks/signed_state.py sizes` gives the bytes of calm, simulated steps, in kB. Earlier figures, such as 53 kB at 1,800, were of made-up blocks without roots or pledges.

| Members | Pledges | The step's block | The same without pledged roots | `join` foretold for both | It now does | A step where few train |
|---|---|---|---|---|---|---|
| 100 | 12.2 | 13.0 | 9.8 | 22 | 25 | 4.6 |
| 300 | 36.2 | 28.9 | 20.1 | 52 | 57 | 11 |
| 1,800 | 218 | 123 | 68 | 278 | 295 | 47 |

We set out to remove the tiles' residues, which had been half of a block. By then they were 16 of about 190 bytes a member. The largest part of a step's block was its roots, which the block of pledges had just given, so a step now names only their authors.

| Rejected on paper | Gain at 1,800 | Why |
|---|---|---|
| One digest for a column's residues | 29 kB | a member that missed a step would have to fetch the list before it could accept a tile, and a general crash would lose it |
| Shorter fingerprints of residues | 14 kB | an owner who found a collision could carry any vector |
| Pledges without signatures | 115 kB | a leader could pledge a lie in an honest author's name |

At 1,800 members with 5% of inputs missing, the state has 1.3 MB, or 8.9 MB with a dataset. `join` sets aside 86 or 192 MB for a run of any length, by a formula with 8 hops and the log. No swarm of that size was simulated for more than four steps.

Bans come on top, with two blocks and the exhibits of each. The state still grows by 200 bytes for each member ever admitted.
