# Floods delayed restarts and trials, and a neighbour could take much of a processor

**Found by** the project's own records (K51), in [third-protocol-review.md](../third-protocol-review.md).

**How it showed.** A review found it by reading.

**Cause.** Polls, exhibits and answers share their queues with what others send.

Each poll credited its answer to the quota of the peer that is polled, and `Router.refill` forgot the credit.
Two of 14 simulated peers each sent 24 polls through a relay 2 ms before each of its heartbeats. Their answers then used up the new quota,
and an honest poller got none of 10 answers through that relay. With the same polls 100 ms before the heartbeat, it passed.
The test knows when the relay's heartbeat is due, which an attacker would have to find out. How much later a whole restart ends was not measured.

**Fix.** A relay remembers each poll for 3 s by its poller and the polled, and lets one answer through for it outside the quota. A flood so uses up only its own account.
An answer that needs a second relay still shares that one's quota with others.

**Two related suspicions** stood, and are fixed.

- [Old claims](../protocol-review.md): any other claim of a member replaced its last, so a replay took a backer from a slice that was not settled yet. A leader now keeps a member's claim for each plan, up to 16 more than there are rows.
- [An accuser's exhibit](../review-of-trials.md): a dialable accuser did not ask for its dialable jurors' links, so they shared 0.4 of a processor with any flood. It now asks for all. The delay itself was never reproduced.

**A neighbour's share of the processor (Z45).** `Turnstile` metered only callers, visitors and distant members. A neighbour could keep the event loop busy with large statements that were decoded and then dropped.

Each neighbour now has a turnstile, which outlasts its link. Half of a processor is split evenly among all neighbours, and a quarter among those that need more, so liars within 15% of them get a third together. A busy honest one always gets as much as a liar, and its messages wait but are never dropped.
A message that brings new blocks is free, since catching up takes all of a processor. One turnstile for all would have let a liar's long messages crowd out short honest ones.

Real peers of `swarmgrad local --task synthetic` on four shared cores, old and new code in turn, three times each:

| Swarm | Before | After |
|---|---|---|
| 7 peers, one of which floods another with statements of 480 kB: the victim's processor | 0.96, 0.97, 0.97 | 0.68, 0.69, 0.69 |
| The same without a liar | 0.42, 0.43, 0.43 | 0.41, 0.41, 0.42 |
| Its seconds for a step without a liar | 0.055, 0.067, 0.074 | 0.068, 0.071, 0.074 |
| 3 peers with 10 million floats: seconds for a step | 0.138, 0.142, 0.166 | 0.141, 0.148, 0.155 |

Larger honest swarms were not measured, and at first [four liars escaped the bound](four-flooders-are-never-busy.md). Decrypting and hashing a neighbour's bytes is not charged, so only the download's speed bounds that. A relay pays for what it passes on, within its quotas for each sender.

**Tests.** The last three of `tests/node/test_bounds.py`, `test_polls_that_lead_a_relays_heartbeat_cost_no_other_poller_its_answers` in `tests/faults/test_budgets.py`, `tests/protocol/test_planner.py`,
and `test_an_accuser_asks_for_the_links_of_all_its_jurors` in `tests/protocol/test_exhibits.py`.
