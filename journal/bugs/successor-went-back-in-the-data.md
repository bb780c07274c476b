# A successor went back to the thousandth shard

**Cause.** Inherited counts are bounded, since a founder may write anything. The bound of 1,000 for a member's count also caught the number of dealt shards. Every test had fewer. An independent reader found it before any release.

**Fix.** Only entries by member get that bound. A follower is told if a successor has dealt less than its own ledger.

**Test.** `test_a_successor_goes_on_from_any_place_in_the_data_and_a_follower_is_told_if_it_goes_back` in `tests/protocol/test_inheritance.py`.
