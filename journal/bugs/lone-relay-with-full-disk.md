# Not everybody caught up through a lone relay whose disk was full

**Found by** a review of the project (K34).

**How it showed.** A restarted member behind NAT stayed at step 13 while the swarm reached step 480.

**Cause.** Blocks are asked for only over direct links, and only saved blocks are served. Relayed letters from over two heights away are dropped. So the member could not punch a link to those who had the blocks.

**Fix.** The relay need not serve anything. It only has to bring the member together with one that can, and catching up then works as usual.
A call to punch is now taken from any later height. While the ledger shows that no dialable member votes, it is also taken from any earlier height, and from up to 8 members that are no partners, and the relay passes it on for members that are away.
A member without a seat calls up to 8 voters. Tying this to the ledger keeps a hostile relay from replaying old calls in a sound swarm.
Serving unsaved blocks would not have done, since the relay has no aggregates either, and follows the ledger for only 256 blocks.

**Cost.** The ledger shows an idle relay only after 12 blocks, and attempts to punch back off meanwhile. While relays are idle, any member can make any other dial a third party, at the usual falling rate, and attackers can take the 8 places.

**Second fix (Z27).** A member that cannot punch, and a newcomer, which cannot sign letters yet, still waited, since their only link had nothing to give. The relay now [goes on from memory](full-relay-stops-the-swarm.md), and serves them from there.

**Test.** `test_a_peer_catches_up_behind_a_lone_relay_whose_disk_is_full` and the test after it in `tests/faults/test_stalls.py`. On seven real peers the restarted member caught up, where it had stayed at step 15 of 140.

`test_a_peer_that_can_link_only_to_a_lone_relay_whose_disk_is_full_catches_up` in `tests/faults/test_stalls.py` shows the second fix.
