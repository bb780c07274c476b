# Three of four voters sent their timeout votes only to themselves (LG3)

Found by an independent test of recovery. After a general reboot and one more crash, a quorum was up and linked, and made no block.

**Cause.** Rounds that were skipped after the reboot marked their leaders as gone, and only a later block could clear a mark. Timeout votes never went to a marked voter.

**Fix.** Marked voters are passed over only in the first turn round the voters. A leader is marked only if its round has run out.

**Test.** `test_a_quorum_leaves_a_dead_leaders_round_although_each_voter_takes_all_others_for_gone` in `tests/protocol/test_round_changes.py`. It sets the marks itself, since 20 simulated reboots never skipped enough rounds.
