# `verify` refused the sound ledger of an earlier successor

**Found by** an independent test of the fixes.

**How it showed.** After a second successor, `verify` said of the first that "block 1 lacks a quorum of its voters".

**Cause.** The checker of earlier ledgers derives the first voters from the size of the roll. An [inherited census](successor-uncounts-the-invited.md) keeps more seats, and a sleeper in one of them had signed.

**Fix.** Absent founders in the census count as voters in the order in which they are seated, up to the last that has signed. The signers must be a quorum of those and the others.

**Cost.** The checker has none of the ledger's rules, so for that one block it may ask for fewer signers than the run did.

**Test.** `test_the_checker_allows_for_the_seats_that_an_inherited_census_keeps` in tests/protocol/test_seals.py.
