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

**Open.** A member is not told of a rival that parted from its ledger at a block which it has pruned. In the simulator that holds whether the rival is far behind or level with it, since a report needs two certificates by the voters of one block.
We had called this a limit: a member that slept and one on a dead branch both show a block of a height that the peer no longer has, and a pruned folder must not grow with the run's age. But that rules out only a record of every height. The digests of a few old blocks would fit, and the other side, which has stopped, could say why. Neither was tried.
The other side stops if its own key has voted on the longer ledger, and reports a proved state that cannot follow from its own. It only refuses an unproved one, since any liar can sign that.
`test_a_member_is_told_of_a_rival_ledger_that_parted_at_a_pruned_block` in `tests/faults/test_snapshots.py` is a strict expected failure.

**Tests.** tests/faults/test_rival_ledgers.py and tests/monitoring/test_silent_trouble.py.
