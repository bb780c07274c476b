# Volunteers deleted the swarm's last copy of a shard

**Found by** an independent test of links and streamed data (Y1).

**How it showed.** Three volunteers with default settings held every shard when the organizer left. Some 60 steps later one shard was on no disk, and the run stood. A lone volunteer never held all of them.

**Cause.** A peer with room for all the data had exactly that much. Single batches, such as those of the self-test, took some of it and outranked shards, so each shard that came pushed another out.
Behind that, a shelf treated every shard as a cache of something that could be fetched again.

**Fix.** A shard of the present data makes way only once somebody else has sent it over a link that is still up (`protocol/net/custody.py`). That must be a source, or a keeper that comes earlier on the ring, so the first holder in that order never lets go.
Otherwise the new file is turned away. Single batches give way to the shards that a peer keeps, so stored settings need no more room.

**Cost.** After a restart, a peer with a full disk fetches a few of its shards once more, to learn that it may delete them. Without a source it fetches its own batches singly, which adds a round trip to each step, also where an archive stands in.

**Not chosen.** More room for single batches would not have helped folders that exist, or small disks. One batch as proof of a shard is cheaper, but a peer may hold that batch alone, in memory.
A mere link to the source proves nothing, since it may have come back without its data.

**What a limit still takes.** An owner who lowers `--disk-gb` is obeyed, and a task without a dataset gets the file that it opens. The newest shard that the peer does not keep for others then goes first.

**Test.** `test_single_batches_cost_a_peer_with_room_for_all_the_data_no_shard` in `tests/node/test_shelf.py`, and `test_in_no_history_does_a_last_copy_go_while_the_keepers_have_room` in `tests/faults/test_last_copies.py`.
