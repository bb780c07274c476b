# A member that upgraded in the step before revision 2 halted the run

**Found by** an independent test of the core, first unaided among 38 real peers.

**How it showed.** Three of four members had upgraded, and the fourth did so when its peer told it to. No block came for 152 s, when the test gave up. A hostile voter could have kept its word back until that height.

**Cause.** A leader chooses entries by the state before its block. The block of a checkpoint first raises the revision, and the latecomer's word was then no news. Each leader's block was invalid, and each next leader was sent the same entry.

**Fix.** A leader leaves out of its block whatever entry the block itself refuses, for any reason. No rule has changed.

**Cost.** None seen. A leader that runs 0.3.0 still loses its round.

**Test.** tests/faults/test_late_upgraders.py.
