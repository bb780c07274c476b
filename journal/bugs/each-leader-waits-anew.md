# Each new leader began a long step's waits again

**Found by** a simulated [day of two hours](../nights.md#short-days) under `last-moment`. A quorum was awake, yet nobody checked anything for 500 s at a time, and the day ended on its twelfth step.

**Cause.** A leader waits one gradient's time for the coin before it calls checkers along the early lines. It leads for 20 s, so with gradients of 30 s nobody ever finished that wait.
The coin had in fact been tossed. But a change of seats made every peer forget it, and too few of its keepers were left to toss it again.

The same mistake was in four more places:

| A new leader | Cost |
|---|---|
| took inherited reports for fresh ones, and waited for more | With one shirker, a step of 7.5 gradients' time, now 5.8 |
| lingered again for a late gradient's checks | 6.6, now 4.9 |
| pledged late words before it had inherited the slices, which did not use them | 10.5, now 6.4 |
| had only just woken, took a check to last no time, and called everybody for everything | 400 s of needless checks |

**Fix.** These waits count from the pledges, the coin or the leader's own work, and lingering ends when a beat is due. A coin lasts as long as its step.

**Tests.** Those of `tests/faults/test_nights.py` that use the fixture `pledging`. None covers the last row.
