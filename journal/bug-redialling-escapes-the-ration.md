# A voter that keeps redialling escapes its ration of downloads

**Found by** the project's own records (K49), in [independent-check.md](independent-check.md).

**How it showed.** In the simulator it was served 1,017 MB in place of 350.

**Cause.** A peer is rationed only once it has voted over its present link.

**Open.** It still shows. In a simulated swarm of seven, a voter asked one neighbour for 8 chunks in each of 12 steps.
It got 12 over a steady link, and all 96 when it redialled every other step. Its gradients were used throughout.

No fix has been tried. The likely one is in `Server._is_rationed`: a new link should lift the ration only if the ledger shows that
the voter has missed a block since. One that has restarted then waits at most until the next block. While the ledger stands still,
rations are renewed by time, so a restart that the swarm waits for would be slower, and that needs measuring. No rule of the ledger changes.

**Test.** `test_a_voter_gets_no_more_than_its_ration` in `tests/faults/test_budgets.py`, expected to fail with redialling.
