# An archive does not find its gaps at an archive behind NAT

**Found by** a review of [the search for gaps](../filling-gaps.md), and shown in a simulated swarm of ten.

**How it showed.** A watching archive kept gaps that another archive could have filled. It filled them when that one had an address.

**Cause.** The search dials only members with an address, and nothing tells which members are archives.

**Open.** No fix was tried. The search would have to ask the others through their relays. The steps stay at the other archive, and `verify` names the gaps.

**Test.** `test_an_archive_finds_its_gap_at_one_behind_nat` in `tests/faults/test_archives.py`, which is a strict expected failure.
