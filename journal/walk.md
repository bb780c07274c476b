# A walk through all messages

Can one liar halt a run, or harm an honest peer, with any single field? `tests/protocol/test_walk.py` works its lies out from the types, so a new message, statement or field is covered without a new test.

## What the liar does

It gives each field its edge values, or a true value from elsewhere, and mends its signatures and the block's seal. Absent fields are made up, so that those inside them are reached too. Whoever first sends a kind becomes the liar, and so has the role for it.

| Test | The lies come |
|---|---|
| Beside the truth | early, on time, twice and late; directly, through relays and under an honest name; from a member, a guest and a watcher |
| In place of the truth | as a habit, to all or to half, also from a leader, while a peer joins, another restarts and an ally is tried |
| At the wrong time | unchanged, at the start of each height or after a delay |
| Before any work | unchanged, from a leader as it enters its height. Complaints that would add up to an honest owner's lapse count as harm |
| Entries | in a batch for the leader, if the ledger takes them |
| Floods | by the thousand, while the victim's containers and upload are counted |

The swarms train in all three ways. Three more have late lines, beats in an open run, and streamed data. A failure is an honest peer that is banned, marked, suspended, lapsed, stuck or frozen for 3 s, or that raises an error or exits.

## What it found

Nothing. The 906 default cases take about 9.5 minutes of one processor. An earlier draft passed 1,740 cases at eight times the width, and 115 with real signatures in place of the simulator's.

Every failure was the test's own: honest peers that agreed to end the run, a guest whose invitation the liar withdrew, and the lapse of a peer that the test had restarted.

## What it can and cannot see

Five cases remove a guard, and require the walk to fail: a check of a column, the check of signatures, the quota (for memory and for upload), and the timeout of a round.

It also passed on the source of 0.3.0, as far as it was run there: an earlier draft in 573 cases, and 18 cases for the timing of plans and calls and for long proofs. That release had [an early plan that took over the lead](bugs/early-plan-lapses-the-honest.md) and [many roots that froze leaders](bugs/many-roots-freeze-leaders.md).

The early plan does harm only once the liar adds up the complaints that it has caused, which this liar never does. The walk now counts those itself, and so fails on 0.3.0 for a plan. Those seven cases take 3 s.

Leaders' lists that name everybody, or fill a sixth of a block, were also tried on 0.3.0, in plans, calls and proofs. They found nothing in a minute, and were dropped. Reports inside a proof keep their old height and draw, so no voter takes them. So the walk still misses attacks in which several fields must fit together. Those stay the job of `lab.attacks`.

Each case tries a seeded sample of its versions. No swarm here has the 300 voters that collectors need, and none downloads a snapshot.
