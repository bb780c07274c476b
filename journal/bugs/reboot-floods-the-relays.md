# After a reboot of all machines, polls flooded a large swarm (Z26)

**Found by** the project's own [run of 1,800 peers](../collective.md), which began with every disk unproven and made no block in 139 s.

**How it showed.** We rebooted simulated swarms of the case `collective`, with 85% behind NAT and 15% attackers who answer no poll and relay nothing.
With 130 peers on 0.04 cores each, an honest peer had sent 9,100 polls after 70 s, counting each copy. The longest queue had 46,000 messages and still grew, and no block had come.

**Cause.** Each peer must hear from two-thirds of the voters, and then once more behind its fence. It repeated its unanswered polls at least once a second, or at 200 a second, although they were only waiting in the relays' queues.
Three smaller costs grew too. Beyond a star each poll took all its relays, which are five at that size. Each answer made a fenced peer count all voters again.
And on a grid, a peer's links are too few to prove that a third sits out, so it waited for the timeouts of rounds that could have no quorum.

**Fix.** At most 64 polls are under way. One counts as lost after twice the time that a third of them have needed, or at most 8 s, and those who were asked least lately go first.
A first poll among many takes two relays, and a fenced peer counts only after a batch of answers. Beyond a mesh, a peer in doubt leaves the first rounds at once if most of its neighbours are in doubt too. What a peer must learn before it votes has not changed.

| Peers, cores each | Polls of a peer, before and after | First block, s | First step, s |
|---|---|---|---|
| 130, 0.04 | over 9,100, 742 | none in 70, under 40 | none, 73 |
| 200, 0.18 | 1,051, 455 | 15, 14 | 15, 14 |

Each is one run, and the first row is without the change to the rounds. One fenced peer among 1,800 took 0.79 s of processor time to read one answer of each, and now takes 0.22 s.

**Failed attempts.** Batches of 64, as often as the median answer took, still flooded: before the first answers come there is no median, so unanswered polls must count with their age.
With fewer polls, the 200 at first took 81 s for their step. Some had passed the fence a round before the others, and so did not know that the next round had no quorum.

**Cost.** One peer that restarts in a large swarm asks fewer at once, and so resumes later. By arithmetic that is about 20 s among 1,800, in place of 6.

**Not tried at 1,800.** The simulator needs about as much processor time as the peers would, and had not got through their first two seconds after four minutes. The polls of the whole swarm still grow with the square of its size.

**Tests.** `test_a_restarted_member_polls_no_faster_than_the_answers_come` and `test_a_grid_soon_leaves_the_rounds_that_all_sit_out_after_a_reboot` in `tests/protocol/test_large_swarms.py`.
