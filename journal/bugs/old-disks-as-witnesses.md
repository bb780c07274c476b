# An old disk that was restored at a reboot still counts as a witness for others (K2, a limit of the design)

**Found by** the project's own records. If more voters than the run tolerates go back to old copies together, they resume from there.

**What is closed.** [The marks](folder-vouches-for-itself.md) recognise every rollback within one boot and every damaged log, and no unproven disk is its own witness or votes at once. Backups of different ages give each other away, since the later one holds votes that the earlier has forgotten. The earlier then counts as lost (`test_backups_of_different_ages_do_not_resume_together_after_a_reboot`).

**Limit.** No fix is possible for the rest. After a reboot, a restored disk has the same bytes as one that was never touched, and nothing else on the machine remembers. If all voters go back together, each has just what it had at the time of the backups, so a rule that resumes after a power cut at that time resumes now. The only other rule never resumes after a power cut that reaches a third of the voters, and an owner's word on each machine would be no better informed. It would take a counter in hardware, which peers do not have. The README has this as a limit.

The same holds if only a quorum Q goes back (Z4). All voters are at block h when Q's disks are backed up.

| History | Meanwhile | Q should |
|---|---|---|
| A | the power fails for all, and only Q comes back a day later | go on from h, since two-thirds are up |
| B | all train on. The others then sleep, and Q's machines are restored and boot at that same time | not go on from h |

Each member of Q has the same disk, an empty memory and the same clock in both, and hears only Q. When a sleeper returns, [the fork is reported](rival-ledger-unnoticed.md).
A second reader could not refute this. To wait for every voter after a reboot would stop B, but also A, and one hostile voter could then halt the run.

**Test.** `test_a_swarm_whose_disks_all_go_back_at_a_reboot_does_not_resume_from_there` in tests/faults/test_old_disks.py, which is expected to fail.
