# Silent attackers among the dialable keep a large run from its first block

**Found by** an audit of the records, which wanted a swarm of over 100 for [a test of leavers](leavers-miscount-the-silent.md). It was seen only in the simulator, where 0.3.0 does the same.

**How it showed.** Of 106 founders, 24 were dialable, and 15 of those were silent attackers. No step came in 300 s, and the 82 behind NAT said that the attackers had not yet told them their step. With 100 members, or with 8 attackers, the swarm trained.

**Cause.** Before the first block, a peer beyond a mesh that has 24 neighbours or more asks only those where the run stands (`LARGE_SAMPLE` in `sync/recovery`). Behind NAT its neighbours are the dialable members, which are no fair sample, and it never asks any others.

**Open.** No fix was tried. With the sample switched off, all of 80 such peers resumed within a second. A peer could go back to all voters once its neighbours have failed to answer. By the code, a successor or a migration that seats over 100 begins in the same way.

**Test.** `test_silent_attackers_among_the_dialable_keep_no_founder_from_starting` in `tests/protocol/test_large_swarms.py` is a strict expected failure.
