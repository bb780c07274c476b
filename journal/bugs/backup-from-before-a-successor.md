# A backup from just before a successor trained that successor's steps again

**Found by** an independent test of the operator's tools.

**How it showed.** The organizer of three stopped last, so it was the only voter. It backed its folder up and founded a successor in place, in which all trained. The backup was then restored into the same folder. A plain `join` took part from step 20, and gave steps 21 to 31 a second hash.

**Cause.** The outer mark is per run, and a swap left the old run's as it was. The backup had the same last vote and the same folder, so the mark vouched for it. Followers and migrations had the same hole, and so had an original whose copy went on to a successor.

**Fix.** Every swap goes through `install`. Before it commits, it sets the outer mark of the run that it leaves aside, so that the mark fits no folder. A swap back takes it up again, so `init --undo` leaves the peer as proven as it was. A folder that the mark shows to be an old copy loses the proof of all its runs at a swap, so that it cannot undo its way to one. A starting peer also sets its ancestors' marks aside, since the swap may have run in another account or under an earlier release.

**Rejected.** Voiding the mark at the successor's first precommit misses a successor that trains without this peer, and would make an only voter need `--moved` after some undos.

**Cost.** An only voter that goes back by a backup needs `--moved`, even if the successor took no step. So may one whose swap was killed at the moment at which it commits.

**Tests.** `test_a_backup_from_just_before_a_successor_is_unproven` and the four after it in `tests/node/test_marks.py`.
