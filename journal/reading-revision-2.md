# A second reading of revision 2

Each change of a rule was read by somebody other than its author, with these questions. Is it behind the revision? Are revision 1's bytes and messages the same? Does it survive the change of revision in mid-run, a snapshot and a successor? Do the arguments of [the specification](../docs/specification.md#why-the-promises-hold) still hold, and is its text true?

## Checks of the whole

- **Revision 1's bytes.** Release 0.5.0 made 19,083 blocks on the rules' bench, with 7 to 130 members, every attack there, sleepers, slow members and a faulty machine. The new code replayed them all to the same seals.
- **The change in mid-run.** `tests/protocol/test_upgrading.py` goes over under attack, reads each state back from its bytes, and then founds a successor.
- **Whole peers in the simulator.** In 48 schedules of 8 to 44 members, the honest upgraded one at a time under eight kinds of attack, while one faulty machine restarted and lost its disk. No sound member was convicted, and the faulty one was never banned.
- **Real peers.** Fourteen peers of 0.5.0 upgraded one at a time while they trained, half by a kill and half by a stop. One liar never upgraded, and one honest machine was faulty. Every step had one hash, nobody was banned, and `verify` found no fault. Eight peers with a language model did the same, in single steps and in rounds.

## The changes

| Change | What the reading found |
|---|---|
| [Full steps from few crews](short-steps.md) | Sound. It depends only on the run file and the state, and a job's bitmap still fits |
| [Guests in the ring](guests-in-the-ring.md) | Sound. To keep the old ring after a dear seed is a choice between two rings whose odds are both paid. It moved a line that a broken build edits, and a quick test now notices that |
| Silent voters lead last | Sound. At most f are moved, which the number of closing leaders already allows for |
| Idle weights and signed buffers | Marks change only the roots of runs with a new field, and the optimizer goes by the step's own record. But an empty new field changed every checkpoint's hash, since a record that is encoded as an array omits no defaults. The reading missed that, and a live upgrade showed it by halting. It is mended |
| Closed rounds after a reboot | Sound. A height that no witness has reached has had no quorum, also across a change of voters |
| Helpers, overtime, the width and the short bench | Three faults were mended before it landed. Liars could have certified one honest member's *missing* as a free veto. A column could have been added up from the inputs of a false majority, and so have convicted its maker. Helpers earned credit for a copied root, which also wore off convictions. [A fourth](bugs/liars-join-a-faulty-root.md) was mended afterwards |
| Extras, misses in overtime, and who is excused from those | Sound. Extras keep their places in the ring's order, so no crew gathers the hostile from afar. With so many paths that sign a root, the one function that signs now refuses any root that could ban its member |
| A ring in reserve | Sound. It returns with the members, the f and the odds of its own call |
| A first seed from trials | Sound. The call, its price and the honest signature behind its seed are unchanged, and the queue is put back |
| [The ladder of convictions](convictions.md) | The reader wrote this one. Its author's attempts to break it are in that entry |

## The odds, counted in another way

We shuffled rings of 60 to 400 members 78,000 times, with an allowance of 5% so that captures can be seen. Up to 69% of the members were guests, and none, some or all of the hostile were among those. A search of our own walked from each hostile member, and agreed with `Ring.is_enough` on every order. The hostile captured 0.3% to 2.3% of the rings, and the fewest when they were guests. An exact count with fractions showed that no ring spends over 99.1% of its allowance, and that 200,000 calls spend 0.0998%.

## Changed tests

Each test that was replaced or removed with these changes was read against its earlier form. Most state a rule that was changed on purpose, and keep the old claim for revision 1. Four needed a closer look.

- **Signing at the last moment** had to leave 90% of the calm rate, which it never did, and now has to leave 85%. The swarm reaches 86%. Once the three attackers of twenty are benched, a step takes 7 s in place of 6 s only because they no longer compute. So the old limit was out of any rule's reach.
- **A miss for each forced call** is no longer the rule. Two tests in `test_turnover.py` bound the calls themselves, which is what the miss was for.
- **Two moved folders** no longer vouch for each other, so their test now expects them to wait. That is stricter on safety, and costs one `--moved`.
- **Members outside the crews on slow lines** had to hold a step within a third of its time, and a change dropped them from that test. In the worst of twelve steps they now need over a third. The test bounds them again, at half of the mean step, which is weaker than it was.
