# A source did not stop while members merely trained on its data

**Found by** an independent test of the fixes. [The wait for an archive](organizer-leaves-before-its-archive.md) had caused it.

**How it showed.** Members with small disks streamed shards of one batch, or a task's whole files. The organizer's peer still ran 90 s after Ctrl-C. With 0.3.0 and such shards it had stopped in 2 s.

**Cause.** Each request for a shard passed for a copy, and with such data each gradient asks for one. Members also went on deleting and fetching shards on the word of a source that kept its seat after its notice.

**Fix.** A batch that the last steps have drawn does not count (`protocol/net/heirs.py`). Nothing tells which files a gradient reads, so there a member stops counting once it has asked again for four that it was to have kept. Nobody relies on the copy of a member that has given notice.

**Cost.** With whole files the source still stays until each member has repeated itself, which takes about three times the square root of their number in requests, and 32 more.

**Test.** `test_a_source_stays_for_those_who_copy_shards_of_one_batch_and_not_for_who_trains` in `tests/faults/test_last_copies.py`, and the next test there.
