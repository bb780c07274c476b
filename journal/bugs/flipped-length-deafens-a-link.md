# A flipped bit in a record's length can deafen a link for minutes

**Found by** an independent test of links (Y9).

**How it showed.** A proxy changed one bit of a record's prefix, and three peers stood for 110 s. The same in a record's body cost 2 s.

**Cause.** The length is authenticated with the whole record, so the receiver waits for up to 256 KiB more. Meanwhile each byte counts as a sign of life.

**Open.** No fix was tried. A tag for the prefix alone would end it, but changes the records that peers of the earlier release read. A least rate for unfinished records would also cut slow links that work: 0.1 Mbit/s among 30 links is about 400 bytes a second for each. Restarting either peer ends the wait.

**Test.** `test_a_link_closes_soon_after_a_flipped_bit_has_lengthened_a_record` in tests/node/test_wire.py is expected to fail.
