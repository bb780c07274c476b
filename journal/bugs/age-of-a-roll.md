# A roll's 30 days ignored suspends and corrections of the clock, and a watcher aged while it ran

**Found by** an independent test under recorded load, and one of storage (F7).

**How it showed.** A peer that was suspended for 40 days took a snapshot on its old roll. One that started with its clock 40 days ahead refused snapshots until a restart. A watcher with an old line refused them although it had followed the run a minute ago.

**Cause.** The wall clock was read once, and the age then went by the monotonic clock. Only a vote or an invitation renewed it.

**Fix.** `sync/freshness` reads the wall clock whenever the age matters. A new block renews the roll if most linked peers are level with it. An expired roll needs a quorum of voters for that, since a few contacts could all be former members. For two minutes after the clock has leapt nothing renews it: blocks that waited in a socket would pass for news. The bookmark carries the date over a restart. A vote no longer does, unless there is no bookmark, since a peer that wakes may vote at its old height.

A first attempt left the watcher as it was: only a peer that had resumed wrote a bookmark, and a watcher never resumes.

**Cost.** A watcher whose roll has expired, and that is linked to no quorum, still needs a renewed line for its next snapshot.

**Test.** `tests/faults/test_age_of_rolls.py`, and `tests/node/test_bookmark.py`.
