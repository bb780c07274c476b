# A full /dev/shm made a peer ask for `--moved` at every start

**Found by** imitating reports about containers, whose `/dev/shm` is small and shared with PyTorch's loaders.

**How it showed.** A run that had been founded a moment ago paused at block 0, said that it might be an old copy, and asked for `--moved`. After `--moved`, the next start asked again. An owner would soon put that option into a script, where it guards nothing and [can begin a second ledger](folder-vouches-for-itself.md).

**Cause.** `node/marks.py` dropped every error from writing the mark in memory, because a missing mark is safe. But a missing mark looks like a reboot, and a reboot calls for the owner's word. The same happened if the folder was read-only or belonged to another user, or if the file that `retire` leaves could not be deleted.

**Fix.** A vote now leaves only once a mark holds it. Otherwise the peer names the folder and tries again, as it does for its own disk, but it prunes nothing for that. `init` stops with the same error. A mark that exists is rewritten in place when no new file fits, so a peer that is already running does not notice a full `/dev/shm`.

**Rejected.** A mark in a temporary folder on the disk would always fit, but it would come back with a restored image, and vouch for it. A warning at the start would still have left the next start without its mark.

**Tests.** `test_no_vote_leaves_without_a_mark_and_the_error_names_the_full_folder` and its neighbours in `tests/node/test_marks.py`.
