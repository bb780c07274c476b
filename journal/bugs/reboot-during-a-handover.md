# One reboot during a handover stopped a run whose voters were all up

**Found by** an independent test of the core.

**How it showed.** Two of three voters pressed Ctrl-C, and the third rebooted one block before it would have become the only voter. All three came back, and the third asked for `--moved`.

**Cause.** A starting peer needs a witness among the voters that the next block may seat. That was the peer itself, with an unproven disk.

**Fix.** A block commits only after a quorum has locked it. So if enough other voters with their disks answer, and none has a lock at this height, the coming layout has not begun. The peer then resumes behind the usual fence, and its doubt ends with this height.

**Limit.** If one of them has a lock, a later copy of this folder may have gone on alone, and nobody else can know. The peer then still waits for `--moved`.

**Why a person must speak (Z34).** In each row the waiting peer holds and hears the same in both histories. To go on in the second would fork the run.

| The peer | Harmless history | Harmful history |
|---|---|---|
| An only voter after a reboot | its disk is the latest | it trained on, and its disk was restored before the boot |
| An heir after a reboot, where the others hold a lock on the handover | their last votes never reached it | they did, it trained on alone, and its disk was restored |
| One of two voters without its ledger, whom the other shows block h | the run stands at h | the run has grown to seven, and the other is its one liar, which shows only the first h blocks |

**Open.** The last row needs a peer that knows no later block. One with a fresh line or a bookmark knows more, so its wait could perhaps be narrowed where all other voters are proven and hold no lock. That was not built: it would let one member's answer stand for the owner's check.
A second reader could not refute the first two rows. The third shows no impossibility for a lost folder: that now always has a fresh line, from a member whom its owner trusts, and an honest line differs between the two histories. It holds only where no such line is asked for, or the liar writes it.
`test_one_of_two_voters_gets_over_a_lost_disk_with_a_line_that_names_the_last_block` in `tests/faults/test_old_disks.py` is a strict expected failure.

**Test.** In tests/faults/test_old_disks.py, `test_an_heir_that_reboots_before_anybody_has_locked_its_layout_resumes_unaided`, and for the limit `test_a_copy_of_an_heir_does_not_resume_where_the_others_only_locked_its_layout`.
