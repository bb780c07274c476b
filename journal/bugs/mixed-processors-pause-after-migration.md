# A stored plain run on unlike processors pauses after the upgrade

**How it showed.** Four real peers of format 5, two of which rounded as an old processor does, trained `text` to step 169. After the upgrade each `join` migrated its folder, and all paused with two of four voters. No step was lost.

**Cause.** Checks have no tolerance any more. Each kind of processor measures its own reference gradients, and so founds another run. No folder knows what processors the others have, and float64 for all would slow the runs that do not need it.

**Open.** It takes an upgrade step, which the pause's message does not name. The organizer founds a successor with `arithmetic = "float64"`, and the members join with the line that `init` prints. The same four peers then went from step 169 to beyond 328.

**Test.** It has none.
