# A diverged run succeeded if its last evaluation was slow

**Found by** an independent test of models.

**How it showed.** With a last evaluation of 150 s, two peers exited with 0 although their loss had grown a thousandfold.

**Cause.** A finished peer waited for its own evaluation only within the two minutes that it gives its neighbours.

**Fix.** It waits until that is done, so it exits that much later. A signal still stops it.

**Test.** `test_a_peer_stays_for_its_last_evaluation_however_long_it_takes`.
