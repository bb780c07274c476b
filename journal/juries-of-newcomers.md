# Why every voter is an equal juror

**Reversed.** Format 7 has no accusations and no juries. In [crews on a ring](ring-rules.md), a share that differs from a certified root is the evidence.

An organizer can invite itself many times, and then fill a jury. So for a day after an admission, a verdict also needed over a third of the older jurors.

| Design | Commit | What went wrong |
|---|---|---|
| No verdict without the older jurors | 5bb052e | With four of seven founders asleep, one liar of 14 stayed free for 120 steps, and four to six honest accusers were suspended |
| Without them, a verdict only suspends | 44d9136 | It needed a [rule for silent elders](bugs/silent-elders-hung-every-case.md), and [two for tiles and slices](bugs/convicted-owner-kept-its-tiles.md). A liar came back after each suspension, and [counted in 6 of 216 steps](bugs/no-trials-while-elders-sleep.md) |
| No such rule | | chosen |

Both rules made lies cheaper within the threat model, to guard against somebody outside it. Nor did they guard well: [over 60 voters, a panel may hold no older member](bugs/jury-without-older-members.md), and a patient organizer only had to wait a day.

**What went with it.** Whoever admits enough of its own keys to carry a jury can ban honest members at once, where it had to wait a day in a small swarm. That takes far over 15% of the roll. `max_invitations` still bounds it, and `swarmgrad verify` repeats the trial behind a ban.

**Test.** `test_newcomers_ban_a_liar_while_most_founders_sleep` in `tests/faults/test_roll.py`.
