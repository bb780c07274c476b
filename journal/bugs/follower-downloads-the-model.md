# Members who stop before the organizer download the whole model to follow

**Found by** an independent test of the operator's tools (P15).

**How it showed.** A member that was one or two steps behind was sent 26 MB, for parameters of 12 MB. It also takes the successor's model on trust.

**Cause.** A follower keeps its model only if it holds the successor's first step, and nobody serves the earlier run's last blocks.

**Fix.** `node/succession/last_steps.py`. A successor's peers serve the blocks and aggregates of the run before, from `earlier/`. Before it asks its owner, a follower fetches those that it lacks from the invitation's contacts,
checks their certificates by the earlier run's rules, and applies them in memory. It then compares the result with the successor's first checkpoint, like a member that was not behind. In the same case it was sent 5 MB for four steps.
A successor's voters are no longer rationed before its first blocks, since the ration is one aggregate a step.

**A founder could withhold the steps (Z46),** or claim too many, and the follower then took its model with a warning. Now `join` refuses a model that nobody has proved.
A member that is too far behind for the old blocks asks for the successor's own certificates (`node/succession/endorsement`). An honest member votes there only once the model is proved to it, so the signers that would prove a snapshot of the old run suffice. A founder that leaves the others out has too few.
Replaying from the old run's last checkpoint would have taken a second download of the model, from history that is the first to be pruned.

**Cost.** A member that is far behind must wait until enough of those it knows have voted in the successor, or give `--at-step` as its word that it trusts the founder.

**What remains.** A member that gives that word counts as a signer for others. So does one that comes back without its folder. A roll that is over 30 days old [proves nothing](old-roll-proves-a-successor.md). It still downloads the model if the steps outweigh both the model's state and 268 MB, or are over 1,024.
After `migrate --follow`, a member that was behind has no model until its peer has run, and `export` says so.

**Test.** `test_a_member_a_little_behind_follows_without_downloading_the_model` in `tests/cli/test_stragglers.py`, and `tests/cli/test_following_from_behind.py` for a crashed voter and a founder who lies.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
