# One damaged file could still end a command without its name, or cost more than time

**Found by** a sweep that was written to end the kind of F3, F4, F5 and F8. It lists an archive and a pruned folder, and flips, cuts, empties, zeroes, deletes or makes unreadable one file at a time. It saw no wrong model and no second vote.

**How it showed, and the causes.**

- A bad sector in the key, the run file, the settings, the register, the mark, a log or a pack ended a command with "Input/output error". The system names a file only if it cannot be opened.
- A flipped bit in the key mostly gives another valid key. The organizer was told to ask the organizer for an invitation, and its ledger then counted as lost.
- In a pruned folder, a changed `run.bin` gave `verify` and `export` "a bad BLS signature". They compared its id only with block 1.
- A lone peer without a recent aggregate waited for ever, and gave no reason.
- SQLite drops all that follows a damaged frame of its log, and a peer left that log behind even at a clean stop. One bit took a young folder from step 21 back to 0.

**Fix.** `node/sectors` either names the file, or reads a bad sector as zeros where a checksum or a parser will notice. A database with a lasting read error is rescued like any damaged one. The inner mark has a hash of the true key, so one wrong digit is put right.
Readers check the run's id as a start does. The lone peer names the step that it lacks. A peer that stops folds SQLite's log into the database.

An independent test then met a bad sector in a data shard. `init --from` did not name it, and failed in the same way when it was given the data again. It now names the shard, and replaces it.

**Cost.** Two syncs at a stop. A mark that cannot be read makes the disk count as lost, even if the error would have passed.

**Limits of the fix.** After a kill, damage to SQLite's log still costs this folder the blocks behind it. The mark shows that, so the peer fetches them again and does not vote twice. Only the owner can replace the settings, the run file, or a key with worse damage. The sweep has no data shards and no earlier runs, which have tests of their own.

**Tests.** tests/cli/test_each_file_damaged.py and tests/cli/test_one_damaged_file.py.
