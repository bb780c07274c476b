# The code for a revision of the rules had five traps, and no test froze format 6

**Found by** an independent review of the code.

**How it showed.** Patched copies that followed the module's own instructions crashed at every start, crashed `init --from`, stood at step 0, or stranded old peers. Five edits that broke the released format passed 1,395 quick tests.

**Cause.** No revision had ever been written, and the upgrade test built both releases from one tree.

**Fix.**

| Trap | Mend |
|---|---|
| An unset dictionary crashed the seal | The canonical encoding skips it |
| An unset field crashed a successor's founding | It is neither bequeathed nor inherited, even if a founder names it |
| A run founded at a revision never got its upgrade | The first state gets it |
| The revision's number rises within the last old block | Rules ask `State.follows` |
| A leader's draft missed the upgrade | Every draft begins with it |

`tests/released` replays about 1,800 blocks that the release's own tests made, chosen to reach each branch of the rules that any of their blocks reached. It also opens 13 of its folders, and pins the forms of its messages. Five edits like the review's each fail it.

**A wrong guess.** The release's tests seemed to cover admission. But none of their blocks that could be replayed reached an invitation's expiry, the end of a sign-up day or an inherited invitation. `long_days.py` adds those.

**Cost.** 1.6 MB of stored data, and about a minute of one core. A leader's draft still does not move the clock.

**Tests.** `tests/protocol/test_revisions.py`, `tests/released`, and `test_a_run_of_the_last_release_goes_over_to_this_one`.
