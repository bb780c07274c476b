# On slow uplinks, a calm swarm gives up its exchange or asks for blobs again and again

**Found by** independent tests of stalls (U3) and of slow slices (U4), on real peers.

**How it showed.** 14 peers on 0.4 Mbit/s gave up five or six exchanges in 260 s, where a step's bytes take 65 s. 20 peers of whom few train, on 0.25 Mbit/s, had no step after 600 s in one try.

**Cause.** The first guesses at a step's and a blob's time ignore the uplink, and measured times are cut down to those guesses. So tiles close while inputs still travel, and late slices count as a failed step.
A request that has timed out is never withdrawn, so every source that was asked sends its copy.

**Open.** Trials took the guesses from the uplink's rate, and withdrew requests. Both helped, but a first step still took nearly four times its bytes on lines whose rate the peer was not told. Neither is in the code.

**Tests.** `test_a_calm_swarm_gives_up_no_exchange_whose_inputs_are_travelling` and `test_slower_uplinks_carry_hardly_more_bytes_for_a_step` in `tests/faults/test_starved_steps.py` are expected to fail on their slow links.
