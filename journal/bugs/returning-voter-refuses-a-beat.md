# The voter that restored a quorum refused its beats for 18 s

**Found by** the test of the fifth promise, when an unrelated message changed its random draw. Eleven of 16 other seeds then failed it too.

**How it showed.** Four of twelve simulated voters beyond a mesh had crashed, and one came back. Three steps took up to 30 s.

**Cause.** After a failed round, leaders propose a beat without a tick. A voter takes that only 18 s after its last commit, and one that resumes counts from its own start. Our first guess was that votes were lost on dead relays. Sending them by detours at once changed nothing.

**Fix.** At the height at which it resumes, a voter takes such a beat after any failed round.

**Cost.** After a restart of all voters, a hostile second leader can have one early beat.

**Left over.** Two of eight seeds still take 19 and 23 s. In the one that we traced, timeout votes go to two dead leaders in turn. That is part of [slow resumption](slow-resumption.md).

**Test.** `test_the_voter_that_completes_a_quorum_takes_a_beat_that_is_long_overdue` in `tests/faults/test_five_promises.py`.
