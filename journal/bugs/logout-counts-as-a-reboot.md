# A logout counted as a reboot

**Found by** a review of what the project assumes of its surroundings.

**How it showed.** With its mark in `/dev/shm` deleted, a run's only voter paused and asked for `--moved`. Owners would learn to give the one unsafe option by habit.

**Cause.** By default systemd deletes a user's files there at the last logout.

**Fix.** A copy of the mark goes to `/run/lock`, or else `/tmp`, if the user may write there and it is in memory. The later of the two counts.

**Not chosen.** A file on disk that names the boot could be restored with the folder, and would then vouch for it. The kernel's keyrings are barred in containers, and a user's own ends with its last process.

**Risk.** A sandbox that shares `/dev/shm` but hides the second place leaves an outdated copy there. It matters only if a logout and a restore to that very vote follow. A container with its own `/dev/shm` has always had this risk.

**Test.** `test_a_logout_keeps_a_spare_mark_in_memory_but_none_is_put_on_a_disk` in `tests/node/test_marks.py`. It deletes the folder itself: no real logout was tried.
