# Members who stop before the organizer download the whole model to follow

**Found by** an independent test of the operator's tools (P15).

**How it showed.** A member that was one or two steps behind was sent 26 MB, for parameters of 12 MB. It also takes the successor's model on trust.

**Cause.** A follower keeps its model only if it holds the successor's first step, and nobody serves the earlier run's last blocks.

**Open.** No fix has been tried.

**Test.** `test_a_member_a_little_behind_follows_without_downloading_the_model` in `tests/cli/test_stragglers.py` is expected to fail.
