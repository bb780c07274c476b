# A successor gave up a committed step in silence

**Found by** an independent test of the operator's tools. It is J1 again, for format 6.

**How it showed.** Four peers lost power together. One had applied a step, and three had only voted for it. One of the three founded a successor, the other two followed, and they took that step again with another hash.

**Cause.** Founder and followers went by their ledgers alone.

**Fix.** A folder that has precommitted the next step founds or follows a successor before that step only with `--at-step`. A quorum precommitted any committed step, so an owner is asked before it is taken again.
Nobody is asked if the successor needs the vote of every member who was present and stays, since one who is ahead then holds it up until `init --undo`.

**Cost.** After a crash, an owner may be asked about a step that nobody has. A step that only members named in `--without` hold goes with them.

**Test.** tests/cli/test_last_vote.py.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
