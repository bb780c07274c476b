# A stored plain run on unlike processors pauses after the upgrade

**How it showed.** Four real peers of format 5, two of which rounded as an old processor does, trained `text` to step 169. After the upgrade each `join` migrated its folder, and all paused with two of four voters. No step was lost.

**Cause.** Checks have no tolerance any more. Each kind of processor measures its own reference gradients, and so founds another run. No folder knows what processors the others have, and float64 for all would slow the runs that do not need it.

**Partly fixed (Z37).** A member that finds another's migration with the same task and model but other references now names the cause and the cure. It no longer follows such a run, or advises that, since its machine would fail the test there.

**Open.** It still takes an upgrade step. The organizer founds a successor with `arithmetic = "float64"`, and the members join with the line that `init` prints. The same four peers then went from step 169 to beyond 328.
Two ways to one run were weighed, and not built. If all follow the organizer, the other kind fails its test and the quorum is lost all the same. If the run file has no references, unlike machines get marked for honest gradients. Only float64 lets both kinds work, and its references also differ in their last digits, so one member must found it.

**Test.** The expected failure `test_unlike_processors_migrate_a_plain_run_alike` in `tests/migration/test_same_run.py`. Peers no longer look for other migrations, so they no longer name the cure. `migrate` names it for every plain run of formats 3 to 5.
