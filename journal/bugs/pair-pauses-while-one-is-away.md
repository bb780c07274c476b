# A pair of members pauses while one is away

**How it shows.** In a run of two members, one takes a break or stops. The other makes no step until it is back. Format 6 went on with one voter.

**Cause.** A run keeps two seats while it has two members, and a quorum of two needs both.

**Limit.** If one member could go on alone, its steps would rest on one key and one disk, and [a copy of its folder could begin a second ledger](folder-vouches-for-itself.md). No rule can allow the first and prevent the second. A member that leaves for good frees the other.

**Test.** The lone founder's case of `test_a_voter_waits_for_a_newcomer_that_is_not_ready` in `tests/faults/test_last_voters.py` is a strict expected failure.
