# When a few keepers left, all the others let go of their copies

**Found by** an independent test of links and streamed data (Y4).

**How it showed.** The organizer and three of nine volunteers left. The other six had room for four copies of the data, and within nine epochs had deleted the last copy of a shard.

**Cause.** Keepers kept three copies or none, and all crossed that threshold at the same block. A member's own shards also pushed out its spare copies, which it never fetched again.
The new test showed a third cause: a member that had left stayed a keeper for as long as it kept its vote.

**Fix.** Keepers hold copies whenever the data fits on their disks at all. A shard's third keeper gives way first. A member's hand gets only the room that is left, and one that is away is off the ring.
A keeper with a full disk makes room for a new share by [asking who else holds](volunteers-delete-the-last-copy.md) a shard that it no longer keeps.
Random histories then showed a keeper leaving with the only copy online. So without a source, it stays while the next ones fetch its share.

**Cost.** Where the keepers have room for one to six copies, the source now uploads spare copies, and members fetch more of their own batches singly. Such a leaver stops 3 to 60 s later.

**Test.** `test_the_data_outlives_its_keepers_one_by_one_while_the_others_have_room` in `tests/faults/test_last_copies.py`, and the random histories there.
