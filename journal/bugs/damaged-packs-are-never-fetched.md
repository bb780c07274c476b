# A damaged or unreadable pack was noticed and never mended (DK2, DK5, DK6)

**Found by** an independent test of storage.

**How it showed.** An archive set a rotten step aside, and did not fetch it while its neighbours still had it. `--repair` reported success over a bad sector. One failed read hid a sound blob until a restart.

**Cause.** Only the loading of a model looked for gaps, and the patrol ran once. A failed read took a blob off the index for good, except in a repair, where it counted as sound.

**Fix.** A blob is lacking for as long as its last read has failed. A thread tries such reads again, ever more rarely, and tells the protocol of each change, whereupon an archive looks for gaps. A pack is written again once its blobs are to be had. `--repair` names an unreadable pack and moves it aside, and a start takes it back if it is sound. The patrol is repeated daily, which reads the whole store.

**Tests.** The last six in `tests/node/test_store.py`, and `test_an_archive_fetches_a_step_that_it_finds_damaged_while_it_runs` in `tests/faults/test_archives.py`.
