# Two copies of a local run mingled, which failed a test of migration

**Found by** the project's own runs (K5, and K60 for the fixture).

**How it showed.** The `synthetic` case failed in two simultaneous runs, after a change to how its folders were unpacked. An independent test then ran it 30 times without a failure. When we started two at the same instant, both failed in three tries of four: once by a timeout, and twice with two hashes for one step.

**Cause.** Neither the unpacking nor the migration. Both copies have one id and the same keys, and their ledgers have the same addresses. The second launcher moves to other ports, but its peers still dial the first's. So every key voted twice, and both folders held the same two hashes. The logs of the first failures are gone, so that they had this cause is an inference.

**Fix.** A launcher that holds a whole swarm claims its id, as the name of an abstract socket, and a second one is refused. The kernel frees the name however the launcher ends. A refused launcher at first still saved its options, as an independent test of the fix found. The fixture unpacks with `tar`, which also works on the Pythons before 3.11.4.

**Cost.** Copies of one run take turns on a machine. Two simultaneous runs of the suite can therefore still fail in that test, now with the reason.

**A copied peer that was started with `join` escaped that (Z5).** Now every peer also locks one byte of a file in the machine's memory, chosen by its run and key (`Marks.claim`), and a second process is refused before it reads its votes.
`test_a_copied_folder_is_refused_beside_its_original_and_draws_a_warning_elsewhere` shows it.

**Limits of the fix.** A copy on another machine, in another container or under another user draws only a warning.

**Test.** `test_a_copy_of_a_running_swarm_starts_only_once_that_has_ended` in `tests/lab/test_local.py`. Without the fix, a copy that was to stop at step 6 followed the original to step 38.
