# A crash can lose the only copy of a tile's inputs

**Found by** the project's own records (K7), in [slow-uplinks.md](slow-uplinks.md).

**How it showed.** Such a tile can never be checked again.

**Cause.** Only an archive saves the inputs before it sends the tile.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
