# An only voter that crashed as it handed over never returned (F10)

**Found by** an independent test of recovery and storage.

**How it showed.** It was killed after the handover's commit had gone out, and before its disk had the block. Once the heir had pruned that block, the old voter waited for good.

**Cause.** A peer asks for no snapshot while a quorum of its voters is level with it, and that quorum was the peer itself.

**Fix.** A peer that has not resumed also asks if too many of the coming layout's voters are ahead for the rest to be its quorum.

**Cost.** None.

**Test.** `test_an_only_voter_returns_although_it_crashed_before_saving_its_handover` in `tests/faults/test_snapshots.py`.
