# A member behind NAT could not finish leaving if only others behind NAT held its data

**Found by** an independent test of leaving.

**How it showed.** The organizer had left, and the only member with an open port had a small disk. An archive behind NAT held every shard. Yet the `leave` of another member behind NAT failed, and said that nobody had shown a copy of 36 of its shards. With an open port on the archive it succeeded in 3 s. Nothing is lost: the ledger records the leave, and the owner is told to keep the folder.

**Cause.** A leaver asks only its links for receipts. Without a seat it punches no links, and relays carry nothing for it.

**Fix.** A relay now passes on a letter of up to 320 bytes for a member without a seat, within that member's usual budget. If its links leave shards unheld for two seconds, a leaver asks eight members behind NAT through relays, and replaces each that has shown nothing new for four seconds. An archive that leaves finds another in the same way.

The first version still failed where the holder was the only source of the data. Its batches had used up the bytes that the relay passes on for it, so its receipts were dropped. Blobs of that size now count only as letters.

**Cost.** Such a member shows at most 32 shards a second. One `leave` gets through about 120 of them, and the next draws others. The relay and the holder must both have this release.

**Test.** `test_a_member_leaves_on_the_receipts_of_one_behind_nat`, the test after it and `test_an_archive_behind_nat_leaves_on_the_receipts_of_another` in `tests/faults/test_debts.py`.
