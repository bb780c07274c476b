# Redialling escaped the ration of downloads

**Found by** the project's own records (K49), in [independent-check.md](../independent-check.md).

**How it showed.** In the simulator it was served 1,017 MB in place of 350.

**Cause.** A peer was rationed only once it had voted over its present link.

In a simulated swarm of seven, a voter asked one neighbour for 8 chunks in each of 12 steps.
It got 12 over a steady link, and all 96 when it redialled every other step. Its gradients were used throughout.

**Fix.** A new link lifts the ration only while the last block shows neither a vote nor a gradient of that peer, or the ledger has stood still for a second and one and a half steps.
Going by votes alone still gave it 33 chunks, since a certificate need not hold every vote.

That alone held up a voter that came back without its disk, which an existing test forbids. So once in 64 blocks a voter's word that it has no model is enough.

**Cost.** A liar gets about three steps in 64 unrationed. A voter that restarts again so soon is rationed until a block shows its absence.

**Second fix (Z45).** A voter that withheld its votes and gradients still escaped, as did any guest, since neither can be told from a peer that is catching up. But catching up ends. Each member or invitation now gets three times what an empty disk needs, and 64 MiB, at any speed, and then four rations in a step. An archive counts its whole history as needed. Such a liar got all 80 chunks that it asked for in the last five steps of the test, and now gets at most 30.

A peer that loses its disk a fourth time in quick succession downloads more slowly.

**Third fix (Z45).** In an open run keys are free, and each got an allowance. Its guests now also draw on one common account of the same size. That alone would let a liar starve newcomers, so whoever finds it spent joins a queue, whose first two get a ration each in the next step. A fresh key starts at the back.
What a guest has drawn goes back to the account once the ledger lists it. A stranger with a new key in each step got all 80 chunks in the last five steps of the test, and now gets at most 30.

The cost is that many newcomers to an open run who ask one peer at once share six rations a step, after three downloads, until the first of them have joined. Beside m linked liars, a newcomer gets a ration from each peer in about m / 2 steps.
Pages of the ledger are not on this account. Each guest has one read of them under way, within the visitors' share of the processor.

**Tests.** `test_a_voter_gets_no_more_than_its_ration`, `test_nobody_downloads_without_end_by_seeming_to_catch_up` and `test_strangers_that_spend_their_common_account_starve_no_newcomer` in `tests/faults/test_budgets.py`.
