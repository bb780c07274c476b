# A flipped bit in a record's length can deafen a link for minutes

**Found by** an independent test of links (Y9).

**How it showed.** A proxy changed one bit of a record's prefix, and three peers stood for 110 s. The same in a record's body cost 2 s.

**Cause.** The length is authenticated with the whole record, so the receiver waits for up to 256 KiB more. Meanwhile each byte counts as a sign of life.

**Fix.** Each second, a link looks whether the bytes of an unfinished record end with what looks like a whole later record. At the third such end it closes, and is dialled again. Keepalives alone bring that about in 10 s.
Ciphertext looks so about once in 65,536 times, so a sound record that trickles in for ten minutes is cut with odds near one in ten million. A sender that feigns it closes only its own link.

A tag for the prefix alone would have changed the records that peers of the earlier release read. A least rate would have cut slow links that work: 0.1 Mbit/s among 30 links is about 400 bytes a second for each.

**Cost.** A search through at most 64 KiB a second, for each link that is in the middle of a record.

**Tests.** `test_a_link_closes_soon_after_a_flipped_bit_has_lengthened_a_record` and the test after it in tests/node/test_wire.py.
