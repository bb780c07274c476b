# A second reading of the changed tests

A reader who wrote none of these changes compared every changed test with its form in dad6e3a. "Broken" means that the
product was broken on purpose in a copy, and that the test then failed. "Read" means that only the change was read.

| Test | Change | Verdict | How checked |
|---|---|---|---|
| `test_audits.py`, a leader withdraws a step | Gradient times halved | As strict, and hides nothing | Broken twice (no withdrawal; votes still counted). See below |
| `test_attacks.py`, a liar that hides its inputs | Not all four attackers need lose their tiles | **Still weaker**, though tightened, and it hid a small loss | Broken twice (no challenge; no expiry). See below |
| `test_round_changes.py`, a leader hangs before its commit | Costs one round, not none | **Weaker**, as its mechanism is gone. That round is a real cost | Read |
| `test_evidence.py`, a tile that is dear to try | Another reason for the refusal | Was weaker, now mended: the tile was oversized without its padded input too | It passed without the bound on inputs, and now fails |
| `test_previews.py`, two versions | Nobody may sign two | Stricter, but had dropped attestations. They are back | Run |
| `test_previews.py`, a wrong preview | Every input is used from the second block on | Stricter, but had dropped the first block. It is back | Run |
| `test_previews.py`, the rest, `ahead.pml`, `test_redone_steps.py` | Running ahead is gone | Stricter, or deleted with the mechanism | Read |
| `test_fuzz.py`, a damaged ledger | Sound blocks stay | Any blank peer passed. Now the gap must be exact, unless the last block is lost | Broken twice (cut back; loss not marked) |
| `test_versions.py` | A preview is never recalled | Stricter | Broken |
| `test_store.py`, torn packs and a damaged database | Kept and salvaged, not deleted | As strict | Broken twice (damaged pack never dropped; no salvage) |
| `test_verify.py`, two tests of pruning | Prune through the store | As strict | Broken twice (nothing counts as pruned; everything does) |
| `test_forecast.py` | Figures follow the doubled computing; one file became two | As strict. Exact runs do compute twice as much | Broken (three passes). The split was read |
| `test_shams.py`, `test_attacks_on_trials.py` | The sham is recognised differently | As strict | Broken (a hung jury computes; the accused is not benched) |
| `checker/logs.py`, `two-thirds` | Absentees' kept seats count | Looser, and rightly: the specification gives them those votes | The build with a majority for a quorum is still caught, and so are three abstentions |
| `checker/gradients.py`, `checker/logs.py` (`mishandled`), `lab/promises.py` | No work on unpublished parameters; more counts as a crash | Stricter | Read. The trial with failing proposals was run |
| `test_leaving.py` | One test became four | Stricter | Read |
| `test_errors.py`, `test_membership.py` | `--moved`; a line about `copies` is gone | As strict, with `test_restores.py` | Read |
| `test_migrate.py` | Both formats; the banned peer follows | As strict for format 3, but for that peer, which may no longer found | Read |
| Pinned hashes in `trainings.py` and `device_test.py` | New bits | As strict in form. The new values were not derived again | Read |
| `test_ledger.py`, `test_handovers.py`, `test_collector.py`, `test_streaming.py`, `test_dialable_attackers.py`, `test_broken_builds.py`, `allies.py`, fixtures | Helpers and signatures | No assertion, limit or seed changed | Read |

## The halved gradient times

The times only aim at the window between a proposal and its votes. With the four old times and four seeds each, both
versions ban all three liars in every run, and no block takes more than one extra round. The liars got 73 inputs into
committed steps, against 71 in dad6e3a. Withdrawals still occur at 10, 15 and 20 ms, though not with the test's seeds.

## The liar that hides its inputs

In dad6e3a, an auditor sometimes went without the inputs of a tile that an honest peer had attested, and challenged its
owner. That is how attackers who hid nothing lost their tiles. With the test's seed this happened six times, and now it
never does. Why it stopped was not traced.

So owners that serve nobody are suspended less often. Over six seeds of 40 steps, 15 of 24 attackers lost their tiles,
against 22, and they hid 152 tiles, against 132. The challenge itself works as before. With the test's seed, the second
hider is challenged at step 31. That runs out after the last step, where it punishes nobody. In a run of 60 steps it
loses its tile at block 48.

The test now also demands a challenge in the ledger for each hider whose inputs were asked for, and the loss of the tile
wherever the challenge has time to run out. A new test beside it keeps the old assertion, seed and steps, with attesters
that keep nothing, so that all four attackers are challenged. The old assertion on the old workload does not hold.

Without running ahead, an honest step of this swarm takes 0.15 s, against 0.115 s.

One later change has had no second reader: the test of kinks in `tests/tasks/test_wobble.py` now shows [an open bug](bug-rounding-suspends-honest-peers.md) on its own seed, and passes on the next.
