# A passing error in listing a folder ended a peer

**Found by** an independent test of read errors.

**How it showed.** While `packs/` could not be listed, a peer ended with a bare EIO.

**Cause.** Reads of files outlast errors, but listings did not. They used `glob`, which in later versions of Python even takes an error for an empty folder. A running peer also lists its folders to measure them.

**Fix.** The packs, the shards, the earlier runs and the files that a switch of runs moves are listed by `sectors.listing`. It tries for 16 s, and then names the folder. A measurement leaves out what it cannot read.

**Test.** `tests/node/test_listings.py`.
