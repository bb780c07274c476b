# A bookmark dated in the future overrode a renewed invitation

**Found by** reading, and confirmed by an independent test of the fixes to the operator's tools. It was not run on real peers.

**How it showed.** A peer had written its bookmark while its clock was months ahead. Without its ledger, it went by the bookmark's roll although a renewed invitation had a later one.

**Cause.** `Bookmark.latest` compared only their dates.

**Fix.** A bookmark that is dated after the present counts only if its block is also later than the invitation's.

**Test.** `test_a_bookmark_from_the_future_counts_only_by_its_height`.
