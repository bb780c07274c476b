# A member behind NAT cannot finish leaving if only others behind NAT hold its data

**Found by** an independent test of leaving.

**How it showed.** The organizer had left, and the only member with an open port had a small disk. An archive behind NAT held every shard. Yet the `leave` of another member behind NAT failed, and said that nobody had shown a copy of 36 of its shards. With an open port on the archive it succeeded in 3 s. Nothing is lost: the ledger records the leave, and the owner is told to keep the folder.

**Cause.** A leaver asks only its links for receipts. Without a seat it punches no links, and relays carry nothing for it.

**Open.** We sent the requests through relays, and they dropped them. A fix must let relays serve a member without a seat, within a limit. A stop fails in the same way where the two cannot punch a link, and so does an archive's leave if both archives are behind NAT.

**Test.** `test_a_member_behind_nat_leaves_on_the_receipts_of_another` in `tests/faults/test_debts.py` is expected to fail.
