# One liar made `leave` tell a member that it never joined

An independent test with hostile members found it. The case that it showed is fixed, and a narrower one is open.

## How it showed

A member that had lost its ledger ran `leave`. One founder of seven answered first and said that the ledger was at height 1. Three seconds later, while honest peers were still sending blocks,
the command said that there was nothing to leave. Its owner would delete a key that the roll still counted.

## The cause

The first answer alone makes a peer abreast, and `Farewell` remembered that for good, whatever the others then said.

## The fix

`Farewell` stops trusting its ledger as soon as most of those that it has heard are far ahead (`Sync.is_behind`), and only time spent abreast counts towards the three seconds.
That time adds up, or a stranger who keeps falling behind a quick run would never get its answer. Silence changes nothing, since members may hang up once the leave is recorded.

## The cost

A leaver that falls behind again must catch up before it gets an answer.

## What is open

A liar is still believed while the honest whom the leaver has heard do not outnumber the liars. If that lasts three seconds, the member is told that it never joined.
From reading, not run: if its old ledger shows it as expired, `leave` then succeeds at once.
Waiting for over twice the hostile voters would end this. It was not tried, since a leaver behind NAT or with an old ledger may never reach so many, and could then not leave at all.

## Tests

The last three in `tests/faults/test_leaving_among_liars.py`. The last is the open case, and is expected to fail.
