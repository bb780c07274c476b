# A successor's founder could not prove its model to a member who was a few steps behind

**Found by** an independent test of the operator's tools, on real peers. A test of ours had met it before, and we had wrongly moved that test's checkpoints out of the way. Its second reader refused that change, and it is undone.

**How it showed.** The successor needed the vote of a member that had crashed four steps before the end. `join` refused it, since nobody had proved the model. That happened if the founder's folder was full, or if it had run `init --from` twice.

**Cause.** A full folder was pruned to its last checkpoint, however little room was needed. And a founder served only the run just before its own, which had no step.

**Fix.** It makes room only for the successor's first step, oldest history first, and the peer prunes the rest after that step. It serves the run that took the last step.

A review of that fix found that a follower who downloads a later checkpoint kept the earlier history until its own first step, in room that was made for one step only. On real peers it took 38 MB more, which its limit still allowed. A download now counts as that step.

**Cost.** None seen.

**Tests.** `test_a_full_founder_prunes_only_what_the_successor_needs_of_the_room` and the next, in tests/cli/test_successor_chains.py, and `test_an_earlier_runs_history_gives_way_to_a_download`.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. The nearest test is now `test_a_full_folder_prunes_its_old_runs_down_to_their_last_steps_and_no_further`.
