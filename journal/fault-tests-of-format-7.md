# What the switch to format 7 did to the fault tests

The switch deleted about 5,900 lines of `tests/faults` and added 1,700. A reader who had written none of that compared
the tests before and after. [The port's own account](faults-on-the-ring.md) says which faults the old tests found.

## Deleted with good reason

Most deleted tests were of mechanisms that are gone: tiles, lines of checkers, the coin, juries, beats, redraws,
probation and shortened batches. The promises behind them have new tests.

| Promise | Where it is tested now |
|---|---|
| A faulty honest machine is never banned, and its errors never count | `test_faulty_machines.py`, and `tests/protocol/test_evidence.py` |
| Hostile leaders cannot hold up a long step | `test_long_steps.py` |
| An honest member has computed each update and each slice, and no batch counts twice | The checker, in every watched swarm |

Only one rule can ban now, and only for a wrong share during a notice. So the tests of accusers, of two versions of one
statement, and of counting convictions have no heirs. Four seeds of random schedules went too, since they now draw other faults.

## Weakened without need, and restored

- **One voter alone.** Fourteen tests of old copies, lost disks and handovers were deleted because a run now keeps two
  seats. But one voter still remains once the others have left for good. `test_only_voters.py` has thirteen of them
  with such leaves, and all pass. An heir can no longer be seated before a block holds its entry. So three tests lose its disk later or
  not at all, and the fourteenth has no subject left. The old copy's case with the last aggregate was not ported.
- **A founder's second ledger.** An expected failure seemed to pass, because its liar no longer went back far enough.
  With an earlier copy, a lost disk follows the false ledger as before. That [limit](bugs/lost-disk-follows-a-past-only-voter.md) still holds.
- **Relays that pass nothing on.** The attack `purge` had stopped dropping what it should relay, which made four tests
  easier. They now use an attacker that does.
- The test of voters that ignore a forger again demands that no round fails.
- Two attacks on slow lines, the 60 s in which dead relays lose their seats, and the old limits of several cases that still meet them.

## Still weaker, because the product is

- [Ten time limits](bugs/slower-to-react.md) are missed. Each test keeps its old limit as a strict expected failure, beside a looser one that holds.
- A [quick turnover on slow lines](bugs/turnover-slows-steps.md) stops the steps. That test had been deleted, and is now a strict expected failure.
- A pair needs both of its members. So many tests have a third member, or a leave for good where a rest was enough.
  A lone founder can no longer hand its run to one newcomer and rest (`test_last_voters.py`).
- [Newcomers do not train](bugs/spare-invitations-idle-newcomers.md) before a census counts them, and
  [a crash just before the last arrival](bugs/last-arrival-seats-the-dead.md) can pause a run. Both are strict expected failures.
- Leavers serve until the others have applied the last step. Two tests now time only the release of their seats.
- A batch that the task refuses is left out and named, where it used to stay due.

## Changed to keep the tests quick

The ledger now ticks every 10 s, and seats are lost by time. So tests that wait use slower gradients, and very slow
steps last 100 to 1,200 s instead of 600 to 3,600 s. A relay sleeps for half an hour instead of two hours. The test of
memory compares medians instead of minima. The old forms of these were not run again.

## The deleted files of `tests/protocol`

A third reader went through these. Several files that were deleted whole held tests of rules that format 7 still has.

| Deleted file | Where its scenarios are now |
|---|---|
| `ledger`, `floor` | Restored in `test_ledger.py`: broken blocks, thin or false certificates, bad applications and announcements, the cap on invitations, and the floor of seats against leaders that omit votes. |
| `total_odds` | `test_ledger.py` sums the allowances of all calls, and `test_ring.py` counts the rings that the hostile can use. |
| `round_changes`, `waiting` | Restored in `test_round_changes.py`: hung and dead leaders, gradients that slow down 20,000 times, hostile votes to end a round, and the rations of a greedy voter and of a lost disk. |
| `society` | `test_society.py` is a smaller heir. In random histories of invitations, arrivals, leaves and crashes the hostile never hold a third of the seats. The same histories catch a build without the floor. |
| `bad_memory` | `tests/faults/test_faulty_machines.py` |
| `collector` | `tests/faults/test_collectors.py`, and the test of false sums in `test_round_changes.py` |
| `walk` | `test_fuzz.py`, `test_odd_fields.py` and `test_entries.py` cover odd values. Its floods and its guests are restored in `test_floods.py`, with one kind of swarm and simpler guests. |
| `counting_the_invited`, `successors_seats` | `test_inheritance.py` |

The floods found two faults, and both are mended. A member from whom a peer had taken an input could send it again
without limit, and each copy waited in memory for its check. And polls under made-up member numbers each opened an account
of replies until the next heartbeat. The replacement of two dead leaders misses its old limit. All the rest passed at once.

`test_full_disk.py` was not changed by the switch.
The changes to the tests of guests and of large swarms keep their limits. The bounds on a relay's links are
looser, as [hubs.md](hubs.md) explains. The checker's verdict `trains-on-state` no longer asks that an honest peer has computed
each update, but `gradient-audit` still asks that of the same updates.

Two old demands no longer hold. When every gradient becomes 20,000 times slower, 11 tries fail where at most two
redraws were allowed, although the time stays within its limit. And a height whose rounds all fail is now called a pause
after about 20 s, so the test that demanded no pause in 25 s was not restored.

## Scenarios that still lack a test

- True messages at the wrong time, floods from guests, and floods of one unchanged message (all from `test_walk.py`).
- Random histories with expiry, sign-up keys, pauses and successors, and the search through all short histories.
- Two proposals end a round without a timeout. Nothing in format 7 ends a round for that reason.
- A quarter of the members hang at once, and are not waited for twice as long as the rest.
- A sole dialable leaver keeps its seat. The rule for seats no longer looks at addresses.

## Not checked

The files on tiles, lines, juries, pledges and radii were judged by their names or the names of their tests. So were the tests
that went from `test_invited.py`, `test_sign_up.py`, `test_streaming.py` and `test_seals.py`. The new random schedules were not read.
