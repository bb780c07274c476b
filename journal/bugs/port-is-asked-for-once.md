# `--open-port` gave up if the router was not up yet

**Found by** an independent test of links (Y7).

**How it showed.** After a power cut, the only dialable member started before its router. The run never took another step.

**Cause.** Renewals began only after a first success, and a failure erased the last port.

**Fix.** The peer chooses its port and listens whatever the router says. The first request is now just the first renewal, and one follows each minute.

**Cost.** A peer whose router never answers searches for it once a minute, and listens on its own network.

**Test.** `test_a_port_is_opened_by_a_router_that_comes_up_after_the_peer` in tests/cli/test_routers.py.
