# Training resumes slowly after faults

**Found by** the project's own records (K40), in [recovery.md](../recovery.md).

**How it showed.** The longest step after a loss of all power took 20 to 99 s.

**Cause.** Timeouts stay long, and a restarted peer guesses the time of a step.

**Mended in format 7.** In format 6 it took a second fault. After a loss of all power alone, the first step of 7 or 12 peers took 0.2 to 5.1 s, where steps took 0.15 to 1 s.
If the next two leaders of seven peers lose power just after a general restart, two steps of 0.15 s take 10.2 to 12 s with each of eight seeds. That is about as long as their dead links stay open. Without the restart the same takes 1.3 to 5.3 s.
Real processes showed it once in [the recorded loads](../independent-check.md#faults-at-delicate-moments). After an upgrade and five faults, a block came 18 s after the quorum had started again, where steps took 0.5 s.
A step of 121 s had [another cause](silent-draws-stall-a-step.md).

Until it has timed a commit, a peer does not wait for a leader's announcement, so only the long wait for a plan ends a dead leader's round.

**One attempt, not finished.** We saved the medians of `Pace` in the write-ahead record, and began with them. The test's two steps then took 3.9 s in place of 10.5, and 39 simulated tests of restarts, downloads and delays passed.
It was not tried on real processes, where the first step after a start also loads the task, nor with the other tests of faults. A peer that starts after its leader has spoken would also give up that round at once.

**A full attempt** was built, and not kept. It went by the saved pace only once a linked voter had failed to answer a greeting. Eight seeds then took 1.9 to 5.1 s.
But with very uneven gradients six seeds lost three rounds in place of one, and in the test of memory under churn two honest owners got a lapse after a restart. Going by the saved pace at once lost two or three rounds after a restart on slower links.
A slow first step is the lesser harm.

**A third attempt** (Z40) traced the ten seconds. Timeout votes that go to the second dead leader cost only 1.5 of them. Most is the wait for a plan, which is longer since restarted peers take each other's default for a measured step.
We sent the first vote to two leaders, and ignored that default. Eight seeds then took 5.7 to 12.7 s, so it was not kept. With only a quorum left, the slowest peer sets each timeout, and a wait for slices then cost 2.5 s more.
Every first guess would have to be shorter, which the attempts above show to cost rounds on slow links.

**A lead that did not repeat.** A leaver that restarted one block behind was reported to resume only after 45 s. In 800 simulated leaves and restarts among two to four peers, none took over 22 s while another peer ran.
We did see that a restarted leaver which has kept its seat tells only the leader that it is back. Another leaver then stands by until a block has that news, which took 20 and 26 s among seven and eight peers. To let that one take part made it 10 and 26 s, and was not kept.

**Test.** `test_peers_that_have_just_restarted_soon_pass_over_two_leaders_without_power` in `tests/faults/test_comings_and_goings.py` allows 6 s. It passes in format 7, since nobody waits for a leader that has [left votes unanswered](../quick-blocks.md).
