# Liars could certify the wrong root of one faulty machine

**Found by** the second reading of revision 2, before its release.

**How it showed.** On the rules' bench, the hostile members and one honest member certified a wrong update, although they stood in different crews. The update counted, and the sound members of that crew were convicted. The faulty machine was not, so the liars could repeat this until every sound member only voted.

**Cause.** Any f + 1 signers were enough, since one of them is honest. But honest is not sound: another library or a damaged file gives a wrong root too. While only a job's own crew could sign it, that took all the hostile in one crew. Helpers let them sign from anywhere, and ask the faulty machine for its share. Slices had always been open to this, but only a fault of the chip or the memory spoils a slice.

**Fix.** `Try.certifies`. Signers from several crews must be more than t, unless they stand so close together that fewer than f + 1 are enough. So a swarm of up to about 50 needs one more helper for a late job.

**Cost.** None that we could measure. In two simulated runs of 40 attacked peers on home links, the goodput was 8.3 batches a second before, and 8.4 to 8.6 after.

**Open.** A faulty machine whose own crew is otherwise hostile still gets its root certified. With 7 to 13 members that takes only the one liar as its mate. Slices of revision 1 keep the old rule.

**Test.** `tests/protocol/test_faulty_signers.py`. `test_one_liar_and_its_faulty_mate_certify_nothing` is a strict expected failure.
