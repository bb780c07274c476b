# Open: an old disk that was restored at a reboot still counts as a witness for others (K2)

**Found by** the project's own records. If more voters than the run tolerates go back to old copies together, they resume from there.

**What is closed.** [The marks](bug-folder-vouches-for-itself.md) recognise every rollback within one boot and every damaged log, and no unproven disk is its own witness or votes at once.

**Why the rest is open.** After a reboot, a restored disk has the same bytes as one that was never touched, and nothing else on the machine remembers. To refuse such witnesses would leave every swarm standing after a power cut that reaches a third of its voters.

**Test.** `test_a_swarm_whose_disks_all_go_back_at_a_reboot_does_not_resume_from_there` in tests/faults/test_old_disks.py, which is expected to fail.
