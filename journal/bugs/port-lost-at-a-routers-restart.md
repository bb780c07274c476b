# A forwarded port was lost when the router restarted

**Found by** a review of what the project assumes of its surroundings.

**Cause.** The port was renewed every 20 minutes at the router's first control address, and a failure was ignored. Some routers choose a new one at each start. The outside address was never read again.

**Fix.** The port is renewed each minute, and a failure begins a new search. If another machine has taken the port, the peer asks for another. A new address goes into the ledger once a member has dialled it.

**Test.** `test_a_port_comes_back_after_its_router_has_restarted` in `tests/cli/test_routers.py`, against the tests' own router. No real router was tried.
