# An old disk that was restored at a reboot still counts as a witness for others (K2, a limit of the design)

**Found by** the project's own records. If more voters than the run tolerates go back to old copies together, they resume from there.

**What is closed.** [The marks](folder-vouches-for-itself.md) recognise every rollback within one boot and every damaged log, and no unproven disk is its own witness or votes at once. Backups of different ages give each other away, since the later one holds votes that the earlier has forgotten. The earlier then counts as lost (`test_backups_of_different_ages_do_not_resume_together_after_a_reboot`).

**Backups of one age.** A review of the known bugs found that the limit below was drawn too widely. A quorum whose files were restored now [knows that it is made of copies](../copies-and-reboots.md), and waits for an owner's word. A quorum of disk images first gives absent members the time to call, so a voter that is awake stops it.
The tests are `test_copies_do_not_resume_on_each_others_word` and the one before it in tests/faults/test_old_disks.py, and `test_a_pair_that_is_restored_from_backups_at_a_reboot_waits_for_an_owners_word` in tests/cli/test_restores.py.

**Limit.** If a whole quorum of voters is restored from disk images of the same age while their machines reboot, and nobody with later steps calls, they take saved steps again. To see why no rule can prevent this, suppose that all voters are at block h when the disks of a quorum are backed up, and compare two histories.

| History | What happens next | What that quorum should do |
|---|---|---|
| A | The power fails for all, and only that quorum comes back a day later | Go on from h, since enough voters are up |
| B | All train on. A day later the others sleep, and the quorum's machines are restored and boot | Not go on from h |

Each of its machines has the same disk, an empty memory and the same clock in both histories, and hears only the rest of that quorum. So any rule does the same in both, and is wrong in one.
A rule that waits for every voter after a reboot would prevent B. But it would also stop A, and one absent or hostile voter could then halt the run until the owners of a quorum had each given `--moved`. If all voters are restored, even that rule fails. Only a counter that no restore can set back would tell the histories apart, and volunteers' machines offer none.

**Two more kinds of copy.** We had counted these as images, but each was a choice.

- A retired folder's copy started unaided. An independent test restored a pair from the archives of their move, and 20 saved steps got a second hash. Nothing in an archive changes when it is first unpacked, so a move now counts as any other copy. If most voters move at once, an owner must give `--moved` (`test_the_archive_of_a_move_is_a_copy_when_it_is_restored_again` in tests/node/test_marks.py).
- A backup that was written into the existing files kept the mark's inode. The note of that inode now also names its own, and a voter replaces it every ten seconds. An older note then names a file that is gone (`test_a_backup_that_is_written_into_the_existing_files_is_a_copy`). This misses a backup from the last ten seconds before the peer stopped, and costs one more sync in that time. Times of change would have no such gap, but `chown` and a switch of runs would then make copies of sound folders.

It takes at least two machines, because a single voter never vouches for itself after a reboot. When a voter with later steps returns, [the fork is reported](rival-ledger-unnoticed.md).

**Test.** `test_a_swarm_whose_disks_all_go_back_at_a_reboot_does_not_resume_from_there` in tests/faults/test_old_disks.py, which is expected to fail. So is `test_a_quorum_of_disk_images_does_not_resume_while_the_last_voter_sleeps`, which is history B. History A is `test_a_swarm_resumes_unaided_after_all_its_machines_reboot_twice`.
