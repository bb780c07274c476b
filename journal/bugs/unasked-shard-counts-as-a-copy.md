# A shard that any member sent unasked counted as a keeper's copy

**Found by** an independent reading of the code, and then shown in the simulator.

**How it showed.** A peer with a full disk asks a shard's keepers for it before it deletes its own copy. A member that was no keeper sent the shard during that inquiry, and the peer took its copy to be spare. So one liar could have had the last honest copy deleted.

**Cause.** The fetcher reports whoever delivers a blob, and the inquiry did not check who that was.

**Fix.** Only those whom the inquiry has asked count. That costs nothing. A leaver's receipts already counted only as answers to its own requests.

**Test.** `test_a_shard_that_a_member_sends_unasked_shows_no_copy` in `tests/faults/test_last_copies.py`.
