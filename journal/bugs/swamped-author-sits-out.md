# A hostile leader can make an honest author sit out

**Found by** [attacking the lines](../attacks-on-lines.md).

**Cause.** A checker that is called, and cannot do its check within a step, signs no root. The hostile can sign the same at no cost, and any f + 1 such words refuted an author, even a confirmed one.
So a hostile leader needed just one honest checker to give up. In an exact task among 20, one full device was enough. Each such refutation also fails a pledge, and costs the account.

**Fix.** Dissent from anywhere in the line now takes more voters than may be faulty, which allows for a sixth as many failing machines as liars.
We tried it against authors who show nothing, just after 15 to 30% of the members had crashed. Among 60 that step took as long as before. Among 20, in one run, the first two took 32 s in place of 16.

**Open.** In a task that is not exact, a leader can make sound checkers give up. It calls them all for one author, who must upload its gradient to each.
With uplinks of 20 Mbit/s and gradients of a few megabytes, the author sits out 4 tries, and four times as many at each repeat. It is not marked or banned.
An author would have to serve its checkers strictly in the order of its line, and each would wait in proportion to its place. That makes an author who shows nothing cost more, and is untried.

**Test.** `test_the_hostile_and_one_failing_machine_cannot_refute_an_author` in `tests/protocol/test_pledges.py`. `test_a_leader_cannot_swamp_an_honest_author_of_a_task_that_is_not_exact` in `tests/faults/test_hostile_lines.py` is expected to fail.
