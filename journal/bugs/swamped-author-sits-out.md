# A hostile leader can make an honest author sit out

**Found by** [attacking the lines](../attacks-on-lines.md).

**Cause.** A checker that is called, and cannot do its check within a step, signs no root. The hostile can sign the same at no cost, and any f + 1 such words refuted an author, even a confirmed one.
So a hostile leader needed just one honest checker to give up. In an exact task among 20, one full device was enough. Each such refutation also fails a pledge, and costs the account.

**Fix.** Dissent from anywhere in the line now takes more voters than may be faulty, which allows for a sixth as many failing machines as liars.
We tried it against authors who show nothing, just after 15 to 30% of the members had crashed. Among 60 that step took as long as before. Among 20, in one run, the first two took 32 s in place of 16.

**Swamping.** In a task that was not exact, a leader could call all checkers for one author, who had to upload its gradient to each, until they gave up. [Every task is now checked by its roots](../one-check.md), so an author sends its checkers nothing.

**Test.** `test_the_hostile_and_one_failing_machine_cannot_refute_an_author` in `tests/protocol/test_pledges.py`. `test_a_leader_cannot_swamp_an_honest_author_of_a_task_that_is_not_exact` in `tests/faults/test_hostile_lines.py` covers the swamping.
