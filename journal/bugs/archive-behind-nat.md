# A watching archive does not find its gaps at an archive behind NAT

**Found by** a review of [the search for gaps](../filling-gaps.md), and shown in a simulated swarm of ten.

**How it showed.** A watching archive kept gaps that another archive could have filled. It filled them when that one had an address.

**Cause.** The search dialled only members with an address, and nothing tells which members are archives.

**Fix.** After the members with an address, a member's archive now asks those behind NAT through relays, for steps and for blocks.

**Open.** A watcher has no key on the ledger, so it can sign no letter. A member would have to fetch blobs on its behalf, which lets any guest spend that member's line and others'. That was not built. The steps stay at the other archive, and `verify` names the gaps.

**Test.** `test_a_members_archive_finds_its_gap_at_one_behind_nat` in `tests/faults/test_archives.py`. For a watcher, the test after it is a strict expected failure.
