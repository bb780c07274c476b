# Unfinished downloads pruned a peer's last whole model

**Found by** independent tests of the operator's tools and of a recorded load.

**How it showed.** A peer with a tight `--disk-gb` returned, and was killed during its download. `export` then wrote step 64, where it had written 138. The swarm lost nothing.

**Cause.** Pruning took any step with a checkpoint pack for a whole checkpoint, and deleted all before it.

**Fix.** During a download the newest whole and published checkpoint stays, with its blocks and the steps up to the next. Stale parts of others still go.

**Cost.** Until the download ends, the folder can be over its limit by that much.

**Test.** `test_unfinished_downloads_never_displace_the_last_whole_model` in tests/node/test_pruned_folders.py.
