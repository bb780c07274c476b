# Members who left in turn could take their heir's steps again in a successor

**Found by** an independent test of the fixes to the operator's tools, on real peers.

**How it showed.** Three of four members left in turn at one step, and the fourth trained on. The first to leave founded a successor, and the other two followed unasked. Over 20 saved steps got a second hash, in 2 of 2 tries. With the last to stop as the founder, none did.
Stopping all four at once left one of them a step ahead in 5 of 11 tries.

**Cause.** The [check of the last vote](successor-after-a-last-vote.md) assumes that a quorum of the successor meets every quorum of the earlier run. But the voters shrink with each handover, and the successor seats those of its founder's last block.

**Fix.** A member needs `--at-step` if a quorum of the voters of its own last block has seats in the successor, and the successor has a quorum without them.

That missed an heir that was away or had no vote in the founder's last block. A follower could not tell it from one that had left before the founder, as all do when the founder stops last.
So a successor now names its founder's height, and a member with a later block counts all of its voters. A member that stopped after its vote for a change of the voters counts those of that block too.
Take the latest block that any member of the successor's first quorum has. A quorum of its voters precommitted whatever followed, so either one of them is in that first quorum, or the member who has the block is asked.

An independent test of that fix still gave a step a second hash. All four members got SIGTERM at once. The last voter, already away in everybody's last block, took one more step, and a member that lacked it founded a successor in which it was the only voter. No block was later than the founder's, so nobody was asked.
A block as late as the founder's now counts too, so the founder is asked itself. A voter that is away also counts among those who may have saved a step.
A successor that needed the heir asked nobody, and a second one, founded from it, could then do without the heir. So the check goes back through all runs that took no step.

A third test went round that too, on real peers. A founder handed its successor over before any step, and undid it unasked, since the earlier run needed the heir. It then founded another `--without` the heir, who had trained on. So successors that a folder has given up at the same step are now checked against each new one. A fourth went round it with [another folder](successor-in-another-folder-forks.md).

**Cost.** It is asked even if those heirs took no step.

**What remained.** Nothing proves the height. A founder who names too late a one, or runs 0.3.0, gets only the first check. The heir keeps its steps, and refuses to follow.

**An attempt,** of about 30 lines, took no height on trust. A member always counted the voters of its last block. If that would have had it asked, it fetched the founder's later blocks (`last_steps`), checked their certificates, and counted the voters of the last one without a step.
The false height was then refused, and the first of six real peers to leave still followed an honest founder unasked. It was not merged, for these reasons:

- By our reading it closes only part. The founder still counts as one who is behind, so one that voted with the heirs can hide them wherever they needed its vote.
- It adds a fetch to the usual way of following, and asks honest members whose contacts lack those blocks, or who are in a successor without a step.
- `test_nobody_is_asked_about_voters_whom_the_founder_saw_go` has to be replaced, and there was no time for the whole suite or for an independent test.

**Root fix.** [A successor now claims nothing](../successors-claim-nothing.md), and all of these checks are deleted. The heir is told how many of its steps the new run lacks. Every member keeps the old run, and can go back to it with `swarmgrad switch`.

**Test.** `test_an_heir_is_told_what_a_successor_lacks_and_keeps_those_steps_if_it_follows` in `tests/cli/test_new_runs.py`.
