# A large swarm needed minutes for its first step after a power cut

**Found by** an independent test of 1,000 real peers. With the attackers silent, the first step came after 114 s, or after 227 s if 15% of the honest stayed away.

**Cause.** Every voter polled all others three times, and polls of the dead held up those of the living.

**Fix.** A rebooted voter closes its round, so one poll is enough. [Power cuts](../power-cuts.md) has the argument and the figures.

**Tests.** tests/faults/test_power_cuts.py, and `CLOSING` in tests/model.
