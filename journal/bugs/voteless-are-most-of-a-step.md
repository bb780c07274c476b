# Members without a vote can be most of a step, and all hostile

**Found by** the project's own records (Z8), in [sign-up.md](../sign-up.md#steering).

**How it showed.** Eighteen such members beside six voters shifted each step by about 0.03.

**Cause.** Each had waivers of its own, with a wait that doubles only from its own first one. So did each fresh key.

**Fix.** From revision 2, all who lack a vote answer together for the waivers that any of them has had beyond the allowance. These are totals of the slices that fell due and never counted, in deviations of one gradient. Each is one run with all tactics in the swarm of `voteless_steering.py`, added up as in `steering_sources.py`.

| After steps | 250 | 800 | 1,000 | Waivers by then |
|---|---|---|---|---|
| Each has its own count | 5.3 | 8.5 | about 9 | about 67 |
| All share one | 2.8 | 2.8 | 2.9 | 5 |

Rounding at 4 bits and clipping added about 5 to either.

**Cost.** Once such members have used up the waivers, an honest one keeps a batch that fails until it has a vote or the voters' allowance grows. Each such batch costs it a quarter of its steps.

**In format 6 this remained.** They can still be most of a step's inputs. To forbid that would leave no place beside a lone organizer with spare invitations, and five places in turn had given no less shift than 18.

**Tests.** `test_members_without_a_vote_shed_no_more_batches_together_than_one_could` in `tests/protocol/test_forfeits.py`. `test_the_first_of_many_invited_never_outnumber_the_voters` is a strict expected failure there.

**Answered by format 7.** Only the census trains. See `test_early_newcomers_neither_vote_nor_train_while_they_may_all_be_hostile`.
