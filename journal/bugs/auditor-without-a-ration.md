# An auditor that dialled again was served without a ration

**Found by** `test_a_voter_gets_no_more_than_its_ration`, when a change to audits moved the simulator's draws. The code from before that change went over the limit in 4 of the 23 seeds that reached the check.

**Cause.** A voter with a new link is taken to have restarted if it has missed a block. One that audits on duty gives up its input, and a certificate holds only a quorum's votes, so it often seemed to have missed one.

**Fix.** The missing input of a voter that was on duty shows nothing. All 23 seeds now get one ration a step.

**Limits of the fix.** A voter that withholds both its input and its vote still gets a step without a ration for each new link. One that does restart on duty is rationed for that block, unless it says that it lacks the model.

**Since then,** [every peer has an allowance](redialling-escapes-the-ration.md), whatever it withholds.
