# Two ledgers of one run went on side by side without a word

**Found by** a review of the known bugs, as the reason why every [fork](folder-vouches-for-itself.md) was silent.

**Cause.** A peer dropped a certified block with another parent like any invalid message.

**Fix.** Such a block now starts a bisection of the two ledgers (`sync/rivals`). Each side is shown the other's second block after the last common one. A peer that finds its own precommit there stops, says why, and counts its folder as lost.
Nobody else stops, since a hostile organizer can sign a second block 1 at any time. The first differing block would not do: an honest peer may have precommitted it in a round that failed, and a liar could show that vote alone.

**Most forks still stayed silent (Z5),** since only a peer with a vote on both ledgers spoke. Now each side is also shown the first differing block. If a quorum of its own block's voters has certified that, it logs `rival` with their numbers, and goes on. `status` shows that for the rest of the run, through the log's rotations.
Only a true second certificate raises it. A founder can make one for its time alone, and is then named. Each set of signers is reported once, so it cannot hide a later fork.

Three more ways lead there. A member that claims to be ahead and sends no block for 30 s is compared with, since its ledger may not list this peer. Peers of an ended or paused run compare their last blocks when they link. A proved snapshot that cannot follow from the peer's own state is reported too.
A copy that meets a far later vote of its own now stops 3 s later. That lets the search end, from which the other side learns. Showing that vote also took the search's turn at the disk, and so ended it.

**Cost.** Two messages. One stranger at a time can learn digests of blocks, though it is shown none. A liar can make a peer read up to forty pages of its ledger a second.

**Limit.** The two sides must link, since a peer can learn of another ledger only from somebody who has it.

**Forks at pruned blocks stayed silent too.** A report needed two certificates by the voters of one block. After the point where two ledgers part their voters may differ, and a peer that has pruned that point can prove nothing. We had wrongly called this a limit.

A block that a member shows now also counts as its word. A peer reports a rival once more members than can be hostile have shown a block that is not on its ledger. A copy that stops because it has met its own later vote first shows its last block.
To judge a block at a pruned height, the peer keeps two bytes of the digest of every block that it prunes (`node/compute/fingerprints.py`). That is 2 MB for a million blocks. A true block always matches, and a rival's is missed once in 65,000 times.

We first planned to keep the whole digest of each checkpoint's block. But two ledgers have their checkpoints at different heights, and a short second ledger may have none after the fork. The failing test's copy had taken four steps.
A peer has no fingerprints of blocks that it skipped with a snapshot, or that an earlier release pruned.

**Skipped blocks.** We tried giving such a peer the fingerprints of its snapshot's source. With false ones it accused two honest members of a second ledger, for showing it a true block, so we did not keep that. A digest of them in the signed state would be a new rule, and would not help a run at revision 1.

The peer now asks about the one block that it cannot judge (`sync/skipped`). It takes the block for a rival once more members than can be hostile dispute it, each with a later vote on its own ledger. We had thought that this takes a new message, but the question fits into a request for a blob, as a leaver's does. A member can cause one question a minute, and a peer asks one a second at most. If too few of its links know that height, the peer still reports nothing, but then those that do know report it themselves.

**Tests.** tests/faults/test_rival_ledgers.py and tests/monitoring/test_silent_trouble.py. For pruned blocks, `test_a_member_is_told_of_a_rival_ledger_that_parted_at_a_pruned_block` and the test after it in tests/faults/test_snapshots.py.

For skipped blocks, `test_a_member_is_told_of_a_rival_among_the_blocks_that_its_snapshot_skipped` and the test after it.
