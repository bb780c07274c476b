# A port that opened again was never dialled (NE8)

**Found by** an independent test of the network. A member's port closed, the organizer crashed, and the port opened again. Four of five voters ran, and took no step.

**Cause.** The closed port's address had left the ledger, and only a block could bring it back.

**Fix.** A peer that searches for links also dials each voter without an address where that voter last answered it.

**Cost.** Some failed dials, which back off like any others.

**Test.** `test_a_paused_run_dials_a_port_that_has_opened_again` in tests/cli/test_reaching.py.
