# Some tests depended on chance

**Found by** a review of the known bugs (K62), and a second reading of the changed tests.

| Test | Cause | Now |
|---|---|---|
| `no-free-lie` | Sound builds committed wrong tiles, and 50 in a row could escape the second audits | [No wrong tile counts](allies-attest-wrong-tiles.md) in the trials, so there is nothing to escape |
| Two bounds in `test_waiting.py` | [Real faults](tests-that-passed-by-luck.md), which some orders of messages hid | Those are fixed. The divided round passes with six draws |
| The greedy voter's bound, in the same file | With one draw of six, the blob that ended a ration was a tile's inputs, of 2.6 aggregates. The total then broke the bound, although the ration held | All before the last blob must fit one ration. That passes with eight draws, and fails with a doubled ration or an early renewal |
| The last voter stays for its heir | It hoped that the heir would lag just as the voter left | The heir's request for a seat is held until the voter leaves, and its downloads until it is seated. It passed 8 of 8, and failed 3 of 3 without the fix |
| What a task reads of its surroundings, in `test_surroundings.py` | Its task scaled the gradient by one hash of the reading. For two process ids, the hashes are within founding's tolerance of 1% in one run of 94 | Each parameter has a factor of its own. A reading that was picked to collide failed before, and passes now |
| Tests whose task is named `normed` or `bowl` | Tests of migration and of successors left their own modules of those names imported. A later test in the same process got those | [Every test's modules are forgotten](../running-the-tests.md#what-deleting-folders-broke). In that order each pair failed before |
| Two tests in `test_dialling.py` that listen again | The port was free meanwhile, in the range of outgoing links. This was read, and not seen | It stays reserved |
| A restore to before a withdrawal, in `test_withdrawing.py` | It invited once the peer had resumed, which may be before the ledger has the withdrawal. This was read, and not seen | It waits for the ledger |
| A folder that is retired from another account, in `test_restores.py` | It killed a peer that had applied a step from before its restart, and had not yet resumed | In all tests, `advances` counts only the steps after the peer has resumed |
| A copy beside its original, in `test_reaching.py` | It copied the folder before the ledger had seated the member. Such a copy is rightly refused for another reason | The member takes five steps first |

**Failed attempts.** Holding the heir's downloads from its readmission on seated it beside the voter, without a model, so neither could go on. Holding them earlier meant that it never asked for a seat.

**Left.** Real swarms still draw new keys in each run. Fixed keys would not fix their timing, and would try fewer layouts.

**Cost.** None.
