# Invitations named an address that the router had changed

**Found by** an independent test of links (Y8).

**How it showed.** A router came back with another outside port. `invite --renew` still printed the old one, so its line reached nobody.

**Cause.** Only the running peer learned of the new address, and `invite` reads the settings.

**Fix.** The peer saves each new address in its settings.

**Cost.** One small write for each change. If the disk refuses it, the settings are mended at the next start.

**Test.** `test_a_port_comes_back_after_its_router_has_restarted[at another]` in tests/cli/test_routers.py.
