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
that keep nothing, so that all four attackers are challenged. The old assertion on the old workload did not hold. Since then, `test_every_liar_that_hides_its_inputs_is_suspended_and_never_hides_a_counted_tile_again` demands the suspension of every hider in a longer run.

Without running ahead, an honest step of this swarm takes 0.15 s, against 0.115 s.

## Changes since 2043965

Another reader, who wrote none of these either, compared the tests, checkers and attackers with their form in 2043965.

| Test | Change | Verdict | How checked |
|---|---|---|---|
| `test_wobble.py`, kinks (since dad6e3a) | Also starts at seed 1 | Stricter. Seed 0 is as written, and no longer expected to fail | Read |
| `checker/gradients.py`, inexact rounds | `round-audit` replaced two verdicts | Was weaker, now mended: an honest trainer alone satisfies it. All three verdicts apply | Eight real peers with a liar and faults kept them for 40 steps. The large `inexact` design was not run |
| `lab/promises.py` | Inexact rounds must be repeated; a life is told by the process's nonce | Stricter, and as strict | Read |
| `test_rounds.py`, machines that round differently | No lie may count; 8 rounds a step, not 2 | Stricter on lies, **weaker on time**, which is the fix's cost. The limit is now 7 | Measured 6.5 and 6.2 |
| `test_speeds.py`, bundles in parts | Ignored second requests | **Slightly weaker**, though tightened: one second request is allowed, where none was | One occurs in 45 tiles on slow links |
| `test_small_machines.py` | 43.5 GB, not 39.5 | **Weaker**. It is a real cost, which the README gives | Read |
| `test_flaky.py`, `halted` | Any shortage counted | Was weaker, now mended: only too many unfit count | Run |
| `test_flaky.py`, `test_halts.py`, `test_leaving.py` | The halt is gone | Rightly changed. Triggers and numbers of bans stay, and the swarm must go on | Read |
| `test_flipped_bits.py`, one spoiled sum | Full audits, and no suspicion | Stricter, but had dropped the usual rate of audits. It is back | Run |
| `test_giving_up.py` | A deserted peer gives up, and no common step is needed | Rightly changed, but no real peer was tested. `test_export.py` now has two. One bad loss with finite weights is [no longer enough](bug-diverged-peers-wait.md) | Broken (a pause not passed on) |
| `test_export.py`, five times the first loss | Real commands, not the watch | Stricter. The test of a peer that stays now checks its exit too | Run |
| `test_breaks.py`, a pause after the last step | No limit of 8 s | Looser on time, which needed an idle machine. It also checks the resume | Run |
| `test_cases.py`, expiry and vetoes | An inexact court; vetoes go on | Rightly changed. New tests cover the exact court and the limit on second vetoes | Read |
| `test_containment.py`, `test_bad_batches.py` | A batch that cannot be exact gives a finding | Rightly changed. Its own peer stops, no checker does, and a liar is banned | Read |
| `test_honest_losers.py`, a start without the founders | Removed | Rightly: it asked for [a start below the floor](bug-founders-leave-before-the-start.md). The schedule stays | Read |
| The rest of `test_honest_losers.py`, and nine of `test_stalls.py` | Moved | As strict or stricter, with the same workloads | Read |
| `test_hf_recipes.py` | A local base is exported too; `qwen2` with another tokenizer is refused | Rightly changed. The dropped assertions hold for a model on the hub | Read |
| `test_invited_network.py`, `test_store.py`, `test_verify.py`, `test_data.py`, `test_successors.py`, `test_migrate.py` | More is demanded | Stricter | Read |
| `test_dashboard.py`, `test_like_pytorch.py`, `test_batches.py`, `coalition.py`, `harness.py` | Inert names, helpers and signatures | As strict | Read |

Four tests depended on luck or on an idle machine, and now wait for what they assert: the stopped terminal in `test_limits.py`, the running peer in `test_mending.py`, the last voter in `tests/cli/test_leaving.py`, and the slow download in `test_stragglers.py`. The last also failed for [a real bug](bug-finishers-strand-a-peer.md), which is fixed.
