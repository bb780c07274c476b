# Read errors that passed made a start discard a sound ledger (DK1)

**Found by** an independent test of storage.

**How it showed.** Reads of `ledger.sqlite` failed for a few seconds during a start. The peer moved the file aside and went on with an empty one. An archive lost its first 1,183 steps, and an only member all of its own.

**Cause.** SQLite reports a failed read as damage. A second read in the same spell passed for proof, and the salvage took what it could not read for empty. By reading, a rebuild in a running peer could likewise drop the rows that it could not read.

The same spell on the ledger's mark made an only member ask for `--moved`.

**Fix.** A mark that cannot be read ends the start. The other three work on a copy of which every byte has been read. See [the rule](../deleting-files.md). A peer whose ledger or mark has a true bad sector now stops, and needs `join --repair` once.

**Test.** `tests/node/test_read_errors.py`.
