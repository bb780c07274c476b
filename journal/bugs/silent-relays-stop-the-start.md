# Silent attackers among the dialable kept a large run from its first block

**Found by** an audit of the records, which wanted a swarm of over 100 for [a test of leavers](leavers-miscount-the-silent.md). It was seen only in the simulator, where 0.3.0 does the same.

**How it showed.** Of 106 founders, 24 were dialable, and 15 of those were silent attackers. No step came in 300 s, and the 82 behind NAT said that the attackers had not yet told them their step. With 100 members, or with 8 attackers, the swarm trained.

**Cause.** Before the first block, a peer beyond a mesh that has 24 neighbours or more asks only those where the run stands (`LARGE_SAMPLE` in `sync/recovery`). Behind NAT its neighbours are the dialable members, which are no fair sample, and it never asks any others.

**Fix.** A peer whose neighbours have not sufficed for ten seconds asks all voters, as it would at any later height. The neighbours' answers still do if they come after all. To drop the sample would have a thousand calm founders poll each other.

**Cost.** Under that attack the run begins ten seconds late. By the code, a successor or a migration that seats over 100 begins in the same way, and that was not run.

**Test.** `test_silent_attackers_among_the_dialable_keep_no_founder_from_starting` in `tests/protocol/test_large_swarms.py`.
