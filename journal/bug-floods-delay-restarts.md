# Floods can delay restarts and trials

**Found by** the project's own records (K51), in [third-protocol-review.md](third-protocol-review.md).

**How it showed.** A review found it by reading.

**Cause.** Polls, exhibits and answers share their queues with what others send.

**Open.** The polls show. Each poll credits its answer to the quota of the peer that is polled, and `Router.refill` forgets the credit.
Two of 14 simulated peers each sent 24 polls through a relay 2 ms before each of its heartbeats. Their answers then used up the new quota,
and an honest poller got none of 10 answers through that relay. With the same polls 100 ms before the heartbeat, it passes.
The test knows when the relay's heartbeat is due, which an attacker would have to find out. How much later a whole restart ends was not measured.

No fix has been tried. The likely one is to count answers for each pair of poller and polled, so that a flood uses up only its own account.
No rule of the ledger changes.

Three related suspicions come from reading only, and were not rechecked: a flood could slow [an accuser's exhibit](review-of-trials.md),
a hostile leader could [replay old claims](protocol-review.md) for three rounds and a redraw, and a neighbour is bounded by its frames and not by
the processor time that they take. The simulator has neither the transport's budgets nor processor time, so it cannot show the first or the last.

**Test.** `test_polls_that_lead_a_relays_heartbeat_cost_no_other_poller_its_answers` in `tests/faults/test_budgets.py`, expected to fail at 2 ms.
The three suspicions have none.
