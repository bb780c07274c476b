# What may be deleted, and on what evidence

Release 0.5.0 lost a sound ledger to a read error, and last copies of data to a repair, to a race and to a shortage of memory. Each place had its own idea of what shows that a file may go.

## The rule

1. **A failed read proves nothing.** It makes a blob count as lacking until a read succeeds, and moves no file. Only `join --repair`, which is the owner's word, gives up on one, and it moves the file aside and does not delete it.
2. **Damage is a wrong checksum over bytes that were read.** Even then the file stays, or is moved aside, until a good copy has been written or its step is pruned.
3. **A limit is no evidence that somebody else has a copy.** A shard goes once another member has shown it, or once its owner has lowered the limit and has been told.
4. **The last checkpoint is hashed before the one before it goes.**

SQLite makes the first hard to keep, since it reports EIO as "database disk image is malformed". So nothing is decided on the database itself. The verdict, the salvage and a rebuild all work on a copy, which fails unless every byte can be read.

## The places

`tests/test_deletions.py` finds every function in `src/` that deletes, renames, truncates or overwrites, and fails unless it is listed there with its kind. These are the ones that touch what a peer has saved.

| Place | What goes | On what evidence |
|---|---|---|
| `rescue.open_or_rescue`, `_move` | The ledger, to `.damagedN` | A complete copy is damaged, or `--repair` meets a bad sector in a file that is mostly readable |
| `Records._rebuild` | Rows that fail their checksums | A complete copy of the pages |
| `history._find_damage`, `_pass_old_damage` | The same | A scan that raises at any error |
| `Horizon.advance` | Old blocks and states | The state that stays has been read and matches its block |
| `Keeper._prune`, `shrink` | Old steps and checkpoints | A later checkpoint stays, and is hashed if it will be the only one |
| `source.prune_to` | An earlier run's old steps | The checkpoint that stays has been loaded |
| `Overflow` | What those would have deleted while the disk was full | Theirs |
| `Packs._set_aside` | A pack, to `.damaged` | A wrong hash, or `--repair`. Each start takes back one that is sound, and a reader uses it |
| `Packs.write`, `_drop_stray`, `_drop_parts_of` | A damaged or partial pack | All its blobs have just been written and synced |
| `Shelf._store` | A damaged shard | A checked copy takes its name in one step |
| `Shelf._drop` | A shard | It is of other data, or a member has shown it, or the owner has lowered the limit |
| `repairing.repair` | A shard of an earlier run, to `.damaged` | A wrong hash |
| `repairing.repair` | The inner mark, to `.damaged` | It cannot be read. The folder then counts as lost |
| `events.summarize`, `trim_log` | Old lines of the log | Its size. It waits while reads fail |

The others write a file whole from memory, move a folder's files without losing any, or remove scratch files and marks.

`tests/node/test_read_errors.py` does seven chores on a real folder: a start, a patrol, a rebuild, the rescue before a successor, a trim under a stale limit, a repair and a pruning to no room. For each, it lets one read, six reads or all further reads fail, beginning at up to 60 places among the chore's reads. Blocks, vote, blobs, shards and the model must be as before.

## What was considered

- **Telling a bad sector from a spell** by waiting, or by how much of the file fails. With the kernel's cache, a spell also fails only some pages, and no wait is long enough. So the owner decides. The share is used only to refuse a repair while most of the file fails.
- **Salvaging again at later starts** was first rejected, since by then an only member may have committed other blocks at those heights. [That cost it its run](bugs/repair-in-a-spell.md). A start now takes the blocks back if the two ledgers agree where the shorter one ends.
- **Refusing every start whose data is over its share.** An amendment can cause that without the owner. The history gives way instead, and `join` refuses only if new mapped files would not fit even so.

## What remains

- The files of earlier data on which each start tests the machine [may pass the limit](bugs/a-needed-file-displaces-a-shard.md).
- A log waits to turn over while its older file or its summary cannot be read. If that lasts until it has twice its size, the unreadable losses leave the curve.
- If not even the least history leaves room for the shards after an amendment, the folder stays over `--disk-gb` by the difference.
