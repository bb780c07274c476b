# The organizer stopped before its archive had the data

**Found by** an independent test of links and streamed data (Y5).

**How it showed.** The organizer followed the manual, and got `Stopped.` when the archive held under a third of the shards. The run stood some 20 steps later.

**Cause.** A leaver looked only at seats. A seated archive was rationed to about 4 MB a step, and nothing showed how much of the data a peer had.

**Fix.** A source or an archive that has given notice lifts the ration on shards, and stays for as long as members ask for new ones. Only those with room to spare do, since nobody deletes a shard on the word of a source without a seat.
`status` counts a peer's shards, and the source's parting words and the manual name that check. The source cannot know of a member that is offline.

**Cost.** Such a peer stops a few seconds later, or after the whole copy. A member that only pretends to copy can hold it for as long, until a second Ctrl-C. A break does not wait.

**Test.** `test_a_source_that_leaves_first_hands_its_data_to_an_archive` in `tests/faults/test_last_copies.py`.
