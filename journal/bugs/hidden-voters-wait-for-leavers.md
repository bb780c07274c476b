# Voters behind NAT waited out rounds for a committee that had left

Leavers keep their seats where the floor needs them, and two of them can make up half of a committee. Only a new layout helps then. Dialable voters knew that at once, since their links had closed.
Those behind NAT had never had such links, and trusted the ledger's word only after minutes. So each round timed out, and a change of shift took over 12 s with 6 seeds of 20, and up to 23 s, where steps take 1.1 s.

**Fix.** Until a step is long, a voter counts as absent whoever is away by the ledger and has no link to it. A wrong guess costs only a redraw. All 40 runs of the scenario now take under 3.5 s.
`test_steps_soon_go_on_after_a_change_of_shift_that_leaves_a_bare_quorum` had passed by its three seeds' luck, and failed once other timings moved.
Our first version also applied where the away are needed for a quorum, and so delayed their return. A fault test caught that.
