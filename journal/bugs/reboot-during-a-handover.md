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

A second reader could not refute the first two rows. They exist only because a run may shrink to one voter.

**The last row is solved by a fresh line.** Among two or three voters, each has signed every block. So a peer without its ledger now resumes on their word, if three things hold.

| Condition | What it rules out |
|---|---|
| Its line names exactly the block at which they stand | One liar of a later and larger roll shows only the early blocks, as in the last row |
| Each of them has resumed | The other disk was restored at a reboot, and the two take saved steps again |
| No handover is due, or none of them holds a lock | The lost disk committed the handover, and others went on from it |

The other voter's word alone was the first idea, and each of these histories refutes it. The peer still votes only behind the usual fence. Without such a line it advises one first, and `--moved` second.
`test_the_word_of_all_other_voters_restores_a_lost_disk` and the tests after it in `tests/faults/test_old_disks.py` show this.

In format 7 a run keeps two seats while it has two members, so the second row arises only when all the others leave for good. No test covers that case, so there is no expected failure.
