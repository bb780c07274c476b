# A line passed over an honest trainer that had missed two certificates

**Found by** running the test of the attack `tease` at 16 other seeds. It failed at seed 3.

**How it showed.** An honest trainer's gradient was left out of a step that had no hostile trainer. Its batches came later, so nothing was lost.

**Cause.** A line does not check a member that has got no gradient confirmed and is in neither of the last two certificates, since it has probably died. Where few train, most members have no gradient, and a certificate holds only two-thirds of the votes. So that happened to live trainers.
The others still ordered its inputs from the idle line, and a column gave up before it had them. The attack had no part in it.

**Fix.** Where few train, a line passes over a trainer only if its link is down or the ledger lists it as away.

**Cost.** The line of a trainer that has died unnoticed computes its gradient in vain. It would have been idle.

**Test.** `test_a_line_checks_a_trainer_whose_votes_have_missed_the_last_certificates` in `tests/faults/test_shared_uploads.py`. At none of the 17 seeds is an honest gradient left out now. At seed 11 one attacker is never drawn to train in the 25 steps, and so is not convicted.
