# `init --undo` went back from a successor in which others had trained

**Found by** an independent test of the operator's tools, on real peers.

**How it showed.** The founder had stopped last, so it was the earlier run's only voter. It left its successor before the first step, and four others trained in it. After `init --undo` it took over 40 of those steps again, alone, in 2 of 2 tries.

**Cause.** An undo, and a move to a second successor, asked only whether this folder had a step of the first.

**Fix.** Both need `--at-step` if the peer has voted for that successor's first step, or if the run that takes its place has a quorum without a quorum of the successor's other voters. That is the [check of the heirs](successor-outvotes-the-heirs.md). A founder whose peer has never started in the successor is not asked.

**Cost.** An owner may be asked about steps that nobody took.

**Test.** `test_a_founder_whose_successor_could_train_without_it_is_asked_before_an_undo`.

**Later.** [A successor now claims nothing](../successors-claim-nothing.md), and `switch` has replaced `init --undo`. It keeps both runs, so this question and its test were deleted.
