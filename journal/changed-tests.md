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
| `test_rounds.py`, machines that round differently | No lie may count; 8 rounds a step, not 2 | Stricter on lies, **weaker on time**, which is the fix's cost. The limit is now 7, and since this reading also the busiest member's counted work plus 0.4 of a round | Measured 6.5 and 6.2. Broken by its author (a needless wait of 0.3), which only the second limit caught |
| `test_speeds.py`, bundles in parts | Ignored second requests | **Slightly weaker**, though tightened: one second request is allowed, where none was | One occurs in 45 tiles on slow links |
| `test_small_machines.py` | 43.5 GB, not 39.5 | **Weaker**. It is a real cost, which the README gives | Read |
| `test_flaky.py`, `halted` | Any shortage counted | Was weaker, now mended: only too many unfit count | Run |
| `test_flaky.py`, `test_halts.py`, `test_leaving.py` | The halt is gone | Rightly changed. Triggers and numbers of bans stay, and the swarm must go on | Read |
| `test_flipped_bits.py`, one spoiled sum | Full audits, and no suspicion | Stricter, but had dropped the usual rate of audits. It is back | Run |
| `test_giving_up.py` | A deserted peer gives up, and no common step is needed | Rightly changed, but no real peer was tested. `test_export.py` now has two. One bad loss with finite weights is [no longer enough](bugs/diverged-peers-wait.md) | Broken (a pause not passed on) |
| `test_export.py`, five times the first loss | Real commands, not the watch | Stricter. The test of a peer that stays now checks its exit too | Run |
| `test_breaks.py`, a pause after the last step | No limit of 8 s | Looser on time, which needed an idle machine. It also checks the resume | Run |
| `test_cases.py`, expiry and vetoes | An inexact court; vetoes go on | Rightly changed. New tests cover the exact court and the limit on second vetoes | Read |
| `test_containment.py`, `test_bad_batches.py` | A batch that cannot be exact gives a finding | Rightly changed. Its own peer stops, no checker does, and a liar is banned | Read |
| `test_honest_losers.py`, a start without the founders | Removed | Rightly: it asked for [a start below the floor](bugs/founders-leave-before-the-start.md). The schedule stays | Read |
| The rest of `test_honest_losers.py`, and nine of `test_stalls.py` | Moved | As strict or stricter, with the same workloads | Read |
| `test_hf_recipes.py` | A local base is exported too; `qwen2` with another tokenizer is refused | Rightly changed. The dropped assertions hold for a model on the hub | Read |
| `test_invited_network.py`, `test_store.py`, `test_verify.py`, `test_data.py`, `test_successors.py`, `test_migrate.py` | More is demanded | Stricter | Read |
| `test_dashboard.py`, `test_like_pytorch.py`, `test_batches.py`, `coalition.py`, `harness.py` | Inert names, helpers and signatures | As strict | Read |

Four tests depended on luck or on an idle machine, and now wait for what they assert: the stopped terminal in `test_limits.py`, the running peer in `test_mending.py`, the last voter in `tests/cli/test_leaving.py`, and the slow download in `test_stragglers.py`. The last also failed for [a real bug](bugs/finishers-strand-a-peer.md), which is fixed.

## Changes since 5bb052e

A third reader, who wrote none of these, read the whole difference, and compared the names and decorators of all tests.

| Test | Change | Verdict | How checked |
|---|---|---|---|
| `test_migrate.py`, a peer that stopped early | Its `both_formats` slid onto a new test | Was weaker by accident, now mended | Run with both |
| `test_stragglers.py`, a slow download | Only the set-up | Had lost its bite, now mended. The new wait for absent members outlasted the test, so it passed although finishers served nobody. That wait is now off there | Broken (no serving): it passed, and now fails |
| `allied_tiles`, `no_second_audits` | No ban is demanded, as no wrong tile counts | Stricter on tiles, but no real peer had to ban an ally any more. The build `one_attester` now must | Run twice |
| `checker/stores.py`, `tile-audit` | Excuses a tile whose owner and first five attesters are all six attackers | Stricter than in 5bb052e, which excused any ally among two. The rules count exactly that tile | Among 40, the first five suffice and four do not |
| The trials with 40 peers | No limit of 150 s on a wait. Every trial may take 900 s, not 300 | **Weaker on time**, which needed an idle machine. A stall of 75 s still fails, but a slow swarm passes | Read |
| `test_slow_uplinks.py`, challenges | Attesters keep nothing | Forces its trigger, but had dropped the usual attesters. They are back | Run |
| Pinned hashes, `selftest.EXPECTED` | A carry of 8 bits | Right. See below | Derived in two more ways |
| `checker/logs.py`, `two-thirds` | Newcomers may still lack a seat | **Looser**, and rightly: for up to 30 blocks in a small swarm, and only until a newcomer votes | The build with a majority for a quorum fails 31 of 53 observations |
| `test_waiting.py`, two proposals | No limit of 1.6 blocks if the second leader is hostile too | **Looser** there, and rightly: it can cost a timeout by silence. New limit on every divided round | Broken (no witnesses) |
| `test_waiting.py`, a greedy voter | The last blob is left out of the ration | Stricter on the ration, but left that blob unbounded. It has the old bound again. The total is **looser**, since inputs go out whole | Run |
| `test_attacks.py`, owners that serve no inputs | 40 steps with a tile or a case, of at most 120 | **Looser**, and rightly: an owner that rests cannot be challenged | All four are suspended by step 25 |
| `test_attacks.py`, three hoarders, and `BlindSpot` | One ally fills a line | As strict. Otherwise no lie would count, and they would test nothing | Read |
| `test_missing_file.py`, voting while a file is late | Real peers | Stricter, and still expected to fail | Read |
| `test_steering.py` | A new case of 2 bits is expected to fail | It shows an open bug. The old cases stay and must pass | Read |
| `test_rounds.py`, unlike features | An expected failure was deleted | **It asks less**: `test_damping.py` demands a refusal, not that such a model trains | Read |
| `test_floor.py`, `test_successor_chains.py`, `test_quota.py` | Newcomers may suspend; `--at-step` counts for reachable steps; no credit | Rightly changed. Bans keep the old table, and both refusals stay | Read |
| `faults/test_leaving.py`, the last slices and a leader that has left | Set-up | As strict | Both broken (no hurry; a notice is ignored) |
| `cli/test_leaving.py`, the last voter | Forces its race | Stricter | Read. Broken by its author |
| Five tests with `--disk-gb` | 16 MB more | As strict: that is exactly the ledger's share | Read |
| `no-suspension`, `power.py`, `test_database_header.py`, `test_downloads.py`, `test_fair_trials.py`, `test_silence.py`, `test_delays.py`, `test_budgets.py`, `faults/test_rounds.py`, `test_stopping_around_breaks.py` | More is demanded | Stricter | Read |
| `test_errors.py`, `test_breaks.py`, `test_terminal_and_signals.py`, `test_lingering.py`, `test_disk_rot.py`, `test_comings_and_goings.py`, `test_hf_recipes.py` | One more answer, stubs and helpers | As strict | Read |

**The hashes.** Their author forced the old codec's carry to 8 bits, which repeats the change and so checks only that nothing else moved. The unchanged old codec gives the same eight values if its remainder, which always had 8 bits, takes the carry's place. And today's code, with the narrow carry, gives the eight old ones. All three ways share the kernels, which did not change.

**Luck.** `test_a_file_in_use_is_hashed_again_only_once_it_has_left_the_cache` needs a kernel that is not short of memory. `test_both_owners_learn_what_to_do_if_a_member_comes_back_too_late` skips itself if its member is slow to leave.

Two tests of the outer momentum, both new in this release, changed with its rule after that reading. Another reader accepted them, and had the script's case of SGD with momentum put back. `test_rounds_of_sgd_with_momentum_are_only_averaged` became a test of rate and stability. `test_a_scripts_rounds_get_no_momentum_but_its_own` now takes SGD without momentum.

The case "before exec" of `test_sigterm_ends_a_peer_cleanly` now waits for its signal to be taken. A second reader found that weaker, since the old case had caught [a real loss](bugs/sigterm-around-a-break.md#the-last-instant). So the old case stays beside it, as an expected failure.

The broken build `gaps_left_open` once went uncaught in the full CI. Its archive took 0.9 s to load, fetched the missed steps meanwhile, and so left no gap. The build now forces the jump to a checkpoint. The trial and the verdict are unchanged, and the forcing edits alone keep the verdict. Its reader found it as strict, but not free of chance if the ledger comes in small pieces.

## Changes since 279ac43

279ac43, 30db88d, faf17c1 and 3ce1cfa came after 5bb052e, and were squashed into 44d9136. Only that commit is in the history.

Another reader, who wrote none of these, read the whole difference, and the lines that each commit removed.

| Test | Change | Verdict | How checked |
|---|---|---|---|
| `test_successor_starts.py`, a successor's own loss | The run ends at step 15, where its peer left there | As strict, and checks the exit too. It no longer asks a peer that leaves early for its last loss | Read |
| `gaps_left_open` | Other forcing edits | As strict: the fault, the trial and the verdict stay. The ledger's pieces no longer matter | Its new control, with the forcing edits alone, was run |
| `test_surroundings.py` | A factor for each parameter | The same assertions. It no longer meets readings that differ by less than the tolerance, which founding does not see | Read |
| `test_stopping_around_breaks.py`, "at exec" | A strict expected failure, with a stand-in for a starved thread | Stricter, but a failed set-up counted as the known bug. Now only the lost signal does | Run |
| `test_noise.py`, a convolution's noise | An expected failure was deleted | **It asks less**: for loud noise `test_cancelled.py` demands a refusal, not that the model trains | Run, and its quiet noise with three instruction sets |
| `test_lingering.py`, `test_export.py`, `test_terminal_and_signals.py`, `test_script_like_pytorch.py` | Set-up, and one more sampler | As strict, or stricter | Read |

These were both added and changed since then.

| Test | Change | Verdict | How checked |
|---|---|---|---|
| `test_old_disks.py`, a handover to a lost disk | Voters with a lock wait for `--moved` | **It asks less**, and rightly: resuming unaided [could fork](bugs/handover-to-a-lost-disk.md). The wait is asserted, and the faults stay | Run |
| A module that `importlib` loads | The peer is refused, and the digest stays | As strict on what the volunteer sees. One that only a gradient loads is still expected to fail | Run |
| A sampler of three times its length | It is refused | **It asks less** than that its last rows train | Run |
| Adam's rounds on a fitted model | The real audit, in place of a formula | Stricter, with liars as controls. But its task was then **fitted to the fix**, with usual gradients at smaller weights. The case of 1e-8, [a known suspension](bugs/fitted-models-suspend-honest-peers.md) for an honest error, is now rightly a strict expected failure | Run |
| An earlier spike, and an erased invitation | No longer expected to fail | Stricter | Run |
| `test_rounds.py`, a derived outer momentum | 0.7914, not 0.791 | Right: only that reaches the trigger, which it asserts | Run |
| `test_script_surroundings.py`, empty folders | Passes the earlier task, not its shards | As strict | Read |
| The same file, a successor's classes | The emptied folder must be named too | Stricter, and a missing name cannot pass for the expected failure | It fails with the source of faf17c1 |

The 28 new expected failures up to 30db88d were run without their marks, and each fails in its last check. Three [faults of order and timing](bugs/tests-that-fail-by-chance.md) are mended.

The tests that are new from faf17c1 to 3ce1cfa, and those of a successor's classes, gave the same results in ten runs. Those of an absence after the rise and of another import hook fail with the source of faf17c1.
The three new expected failures fail in their last checks. The two in `test_steep_momentum.py` miss their bound by over 300 times, with the same digits in two runs.

**Luck.** Two suites on one machine can collide in `test_a_released_swarm_migrates_peer_by_peer_and_trains_on`, since `local` refuses a second copy of a run.

## With the removal of inexact rounds

| Test | Old | New |
|---|---|---|
| `faults/test_rounds.py`: machines that round differently, blind signers, long rounds, a slow machine, schedules | Inexact rounds | Deleted with the feature. All but the first have exact twins in that file |
| The same file: a small swarm, equal machines, an unfit owner | Inexact rounds | Exact rounds, with the same limits |
| The same file: rounds grow again | Inexact rounds were whole again after 76 steps | Exact rounds, which had no such test, grow by one size in that time. It asks for that |
| The promise checker's design `inexact` | Rounds | Single steps, with the same peers, attackers and faults |

## With the lowest loss, and the room for fitted models

| Test | Old | New |
|---|---|---|
| `node/test_pruning_in_a_spike.py` | A peer that never measures keeps all steps while the loss is blown up. Two cases were expected to fail | It measures every fourth step, keeps its best, and prunes the rest. All cases pass |
| `node/test_earlier_spikes.py` | After an absence during the rise, no step is chosen | **Reversed,** in `test_best_step.py`: the best step from before the absence is chosen. The other cases moved there |
| `cli/test_small_machines.py` | 1.3B parameters need under 43.5 GB. A successor stays within the disk of a run of 10 steps | 53.5 GB. The first run has 14 steps, so that its forecast holds all three checkpoints |
| `cli/test_join.py`: a peer prunes and verifies; `cli/test_small_machines.py`: a successor prunes | Step 1, and the successor's start, are pruned | The first waits for a lower loss after step 4. The second asks that one of the first two checkpoints is pruned |
| `cli/test_successor_chains.py`: the same file | Its steps change | Nothing changes |
| `tasks/test_noise.py`: liars | An error of 3e-5 in a gradient of 1e-4 is caught, and so is a gross lie at 1e-7 of the first gradient | **Weaker:** an error of 3e-4, and a gross lie at 1e-3. [Honest machines differ](fitted-models.md) by as much as the old lies |
| `tasks/test_noise.py`: a successor that widens the room | Volunteers are told | Deleted, since a founder no longer sets that room |

**Second reading.** The tests of pruning and of the best step are as strict as before, and cover more. They no longer protect a peer that never measures a loss. The reversed case is right, since a step is now chosen by its measured loss. The disk limits are looser by what the kept checkpoint takes, and `test_successor_chains.py` is stricter.
`test_noise.py` lost a promise without an expected failure, and hid [a real gap](bugs/lies-in-a-fitted-model.md). `test_fitted_room.py` now has a test of each.

## With the removal of the rule about newcomers

| Test | Old | New |
|---|---|---|
| `faults/test_roll.py`: members admitted after the start cannot convict by themselves | 3 puppets of 4 members, and 6 of 16, banned nobody | **Deleted, and the promise with it.** Both now ban honest members, as [the threat model](../docs/threat-model.md#remaining-risks) says. The tests of the same attack by 15% are unchanged |
| Nine tests of that rule in `protocol/test_cases.py` and `test_floor.py` | Newcomers only suspend | Deleted. `test_newcomers_ban_a_liar_while_most_founders_sleep` asks for the ban |

## Lost disks

These changed with [the rule for lost disks](recovery.md#a-lost-disk-waits-for-a-block). Their author lists them here, and a second reader's verdicts follow.

| Test | Before | Now |
|---|---|---|
| `test_restarts.py`, a swarm that needs the votes of lost disks | Goes on unaided within 10 s, which is the fork | The same six swarms make no block, and no lost disk votes or resumes, for 60 s, also after a restart. Each names the check. With `--moved` they go on within the same 10 s |
| `test_restarts.py`, a lost disk sits out two blocks | No vote but a timeout for two heights | No vote of any kind, and a blank status, until the block with its nonce, which is held off for four steps. It votes in the next |
| `test_restarts.py`, a commit that only lost disks saw | Made again unaided | The pause, `--moved`, and then the same block |
| `test_handovers.py`, no witness until it shows the lock | Resumes unaided | Nobody votes for 5 s, in which it must not resume. Then `--moved`, and the old assertions |
| `test_old_disks.py`, the owner's word yields to later blocks | Goes on after catching up | Asks again, at the later step, and then goes on |
| `test_old_disks.py`, voters that crash as they hand over | With a lock, the leavers need `--moved` | The heir's entry makes it a witness, so they must resume unaided |
| `test_old_disks.py`, the heir restarts too | A plain restart, after which the heir always asks | It loses its disk again, or it would be no longer lost. It must ask unless a block holds its entry |
| `test_old_disks.py`, a handover while a model loads; the word of an old copy | Expected to fail | Must pass |
| `test_leaving_among_liars.py`, gossip and a held-back request | Expected to fail | Must pass. A new case, of a run that has not begun, is expected to fail |
| `cli/test_restores.py`, `cli/test_membership.py`, a restored organizer of two | Resumes once the member is back | Catches up, asks at the member's step without resuming, and resumes with `--moved`, at the saved step or later |
| `cli/test_successor_chains.py`, a lost disk with an invitation to an earlier run | One of two voters finishes unaided | It asks without resuming, and finishes with `--moved` |
| `test_ledger.py`, a bad presence | One without news is refused | It is taken once for a height, after those of quieter members |
| `lab/schedules.py` | Heals unaided in 600 s | The same faults, seeds and limits. Every 30 s an owner gives the word, but only if its peer asks, no honest disk is ahead, and lost disks leave the honest no quorum |
| `swarmgrad local`, and so the real trials | No owner | The launcher gives the word to a peer that asks, if no folder or log is ahead of it |

| Test | Verdict | How checked |
|---|---|---|
| `test_restarts.py`, the pause, and the commit that is made again | **They ask less**, and rightly. The faults and the 10 s stay, and the pause is asserted | Broken (a lost disk resumes on answers) |
| `test_restarts.py`, no voter and no witness | Stricter | Broken twice (it votes; its status is not blank) |
| `test_handovers.py` | As strict | Broken (it speaks before it has the locks) |
| `test_old_disks.py`, the word yields | Stricter | Broken (the word holds at any height) |
| `test_old_disks.py`, the heir | Was weaker, now mended: only one of the four cases with a plain restart had stayed. All four are back, and must resume unaided | Broken twice (the word excuses no lost heir; nor does an undecided height) |
| `test_old_disks.py` and `test_leaving_among_liars.py`, former expected failures | Stricter | Run. Broken (a leave makes no later presence stale) |
| `test_ledger.py` | Rightly changed | Broken (two presences for one height) |
| The three tests in `cli/` | **They ask less**, and rightly. Each asserts the request, and that nothing resumed before it | Run |
| `lab/schedules.py` | Was weaker, now mended: a sound disk that hung in its own recovery counted towards the need for an owner | Run |
| The launcher | **Weaker**, and of need: a trial no longer notices a needless request. `test_a_struck_peer_catches_up` still does, as it counts starts | An assertion that `disks` needs no owner failed, and was not kept. Its faults are a second apart, and two of six voters were lost at once |

That reader then made the message name a block. `test_restarts.py` and `cli/conftest.py` now demand that block besides the step.

## Tasks and their files

| Test | Before | Now |
|---|---|---|
| `cli/test_stopping_around_breaks.py` | Signals at any `exec` | Signals at a break's `exec`, as before, and passes over the new one that sets the hash seed |
| `tasks/test_helpers.py`, a file that ran only at founding | A text file's content tells the founder from the peer | Its existence does, since another content is now refused |
| `tasks/test_stale_views.py`, and the watching of tensors without memory | Which of PyTorch's functions count as reads | Deleted with that mechanism. Whole scripts are still tested, with five more kinds of view |

A reader who wrote none of these changes gave these verdicts.

| Test | Verdict | How checked |
|---|---|---|
| `test_stopping_around_breaks.py` | As strict. Only a break's `exec` has `--returning`, and the other comes before the peer has a seat or a handler | Broken (signals are neither blocked nor relayed): "before exec" and "after exec" both fail |
| `test_helpers.py` | As strict. Two expected failures now pass | Broken (hashed helpers are compared by name too) |
| `test_stale_views.py` | Stricter for whole scripts, and the deleted cases tested only the old mechanism. It missed [a checkpoint that an evaluation saves](bugs/stale-view-of-a-weight.md), which now has a test | Broken twice (shared mappings are filled; nothing is restored) |
| `test_script_surroundings.py`, a quantizer goes on training, which was not listed | **Weaker**: it doubles the weights where the old test added 100, and so avoids a known stop. That stop is again a strict expected failure | Run without the mark |

## With seals

| Test | Old | New |
|---|---|---|
| The blocks that `protocol/conftest.py`, `test_ledger.py`, `test_agreement.py`, `test_rounds.py`, `test_second_guards.py`, `test_fuzz.py`, `test_odd_fields.py` and `lab/test_decoy_blocks.py` make or change, and those of five attacks in `lab/attacks` | Encoded as they were | Sealed again, so that a stale seal is never why one is refused. Assertions, limits and seeds are the same |
| `migration/test_format4.py`: the order of absentees | Three voters were marked away | They have lost their seats too, since leavers whom the last step needed now keep theirs |

**Second reading.** The resealed tests and attacks are as strict. They ran with a count of what `sealed` and `extend` made of each block. A seal was the reason for a refusal only 13 times, all in `test_odd_fields.py`, which also alters the seal itself.
`test_fuzz.py` got 165 of 642 changed blocks past the rules, and the fuzzing attack 9 of 33. All blocks of `Usurp`, `Dynasty`, `Misfit` and the decoys were valid, and `TwoBlocks` had a valid rival at each height that it led.
The changed blocks that were not resealed, as of `FalseHistory`, also lack a valid certificate or are never applied.

The order of absentees is tested as strictly, but that test was the only one in its file in which **a leaver that still sits loses its seat**: seating all of them passed it. `test_a_voter_that_had_left_loses_its_seat_if_the_others_were_a_quorum` now fails on that.

Two tests of migration that cut a ledger now also delete the peer's saved votes, since [`verify` reads those](bugs/verify-misses-a-cut-old-ledger.md): an open trial that lapses, and a lost end that the log shows. Their assertions are the same. A second reader found them as strict, by reading: a cut ledger that keeps its votes has a new test, in which `verify` must fail.

## With stable rounds

None of these is a fault test.

| Test | Old | New |
|---|---|---|
| `tasks/test_damping.py` | Slight rows and unstable momentum are refused | Deleted with the trial. `test_moments_in_rounds.py` and `test_rounds.py` demand that they train |
| `tasks/test_script_like_pytorch.py`, a round of SGD | Equal to PyTorch's steps | Equal to them with the shorter first gradient |
| `cli/test_export.py`, the advice after a divergence | A quarter of the rate for rounds of SGD | Deleted with that advice |

**Second reading.** Accepted. `test_rounds.py` now demands stability up to 99% of PyTorch's limit, and the rate within 4% where it was 2%. The script's round is compared with an altered PyTorch, so only that test ties rounds to the true one. The long tail was allowed 2.4 times PyTorch's loss, and now has an expected failure too.

## With the suite's stages

No limit, workload or seed of a trial changed. A second reader found each as strict as before: a cut still spares only what was synced, and registers it again for the next.

| Test | Old | New |
|---|---|---|
| The three power-cut trials | The homes were cut in turn, and every synced copy stayed | All homes are read, the copies go, and the homes are written back. The draws keep their order. Both builds that skip a sync are still caught |
| The striped trials, and those of 40 peers | Ran at any time | Each kind takes turns. The 900 s count from the start of the turn |
| `test_dialling.py`, a peer that is back, and churn | The system chose the port | The port is reserved |
| Hypothesis tests | Three had a deadline of 200 ms | None has. CI draws the same examples each time, as Hypothesis's own profile for CI did |

## Second reading of inexact rounds and newcomers

| Change | Verdict |
|---|---|
| Deleted tests of inexact rounds | Sound. Long rounds, a slow machine, schedules and allied signers have exact twins. A liar behind an unfit only owner had none, and is back as `test_a_liar_gets_nothing_past_an_unfit_owner`, which asks for a ban |
| A small swarm, equal machines, an unfit owner | As strict, and the last now allows no suspension |
| Rounds grow again | **Weaker, and it hid [a bug](bugs/rounds-stay-halved.md).** The old demand is back as a strict expected failure |
| The promise checker's design `inexact` | Needed, since founding refuses the old one, and stricter. But **it could not pass:** in a run on one machine, `only-published` counted 120 of the judges' nudged gradients. With the check below, that record keeps every promise that it tried |
| `faults/test_roll.py`, and the nine tests of the rule about newcomers | Sound. The deleted cases had 75% and 38% hostile, or tested that rule alone, and the threat model names the lost promise |

## With headers after every commit

| Test | Old | New |
|---|---|---|
| `faults/test_fair_trials.py`: a machine that is resumed twice | Restarts its victim once that has sent any tile, which may now be the last block's header for an auditor. Counts the versions of all that it sends | Waits for a tile of the present height, and counts only tiles that the victim has signed. The seed, the times and the assertions are the same |
| The promise checker's `only-published` | No gradient on other parameters | The same, but in a task that is not exact a peer may compute a batch elsewhere once it has computed it on published parameters |

## Second reading of the changes that the first reading made

None of these was checked against a broken build.

| Test | Verdict | How checked |
|---|---|---|
| `test_restarts.py`, `cli/conftest.py` | Stricter: the block and the step | Run |
| `test_old_disks.py`, the heir | Stricter: four cases, with the former one among them | Run |
| `lab/mishaps.py` | Stricter: more voters count as able, so an owner speaks in fewer cases | 480 fresh schedules |
| `test_fair_trials.py`, resumed twice | As strict. It still asserts two versions of one tile, which must now both be the victim's | Run |
| `only-published` | The same for exact tasks. **Weaker** for others, and by more than it needs: it excuses any peer that has once computed that batch on published parameters, judge or not, at any distance. A first computation on a proposal still fails | Read |

## With one lifecycle

Simulated peers now exit by the code that real ones run. A second reader found all of these as strict, with two remarks.
A leave for good whose heir never saves its block had lost its case of four members, which is back. A leaver now serves until it exits, which is later than 0.2 s, as a real one does.

| Old test | New test | Why |
|---|---|---|
| `WatchedSwarm.leave` and `Lifetime._exodus` killed a leaver 0.2 s after it was free | They wait for its own exit, and fail if it ran out of patience | The real code |
| `Mishaps.leave`, and the set-ups in `test_stand_ins.py`, `test_old_disks.py` and `test_catching_up.py`, fed `Leave` to a peer that then ran on | `give_notice`, with the same seeds and assertions | `Leave` now ends the peer |
| `test_leaving_among_liars.py` and the heir in `test_stalls.py` called `Farewell` with made-up answers | The same cases, on a whole peer, with the words that `leave` prints | `Farewell` is gone |
| A leave in slow steps names the block up to which its request is valid | It voids the request within five steps | It no longer waits for that block |
| A held-back request admits nobody who "never joined", expected to fail before the first step | Nobody is on the roll afterwards, in four cases | Fixed |
| `test_roll.py`: an indispensable leaver waits until invitations are withdrawn | It gives up, joins again, and leaves after the withdrawal | That is what `leave` has always done |
| `node/test_lingering.py`, on a mock | `faults/test_lingering.py`, on a swarm | The code has moved |
| A peer that winds down gets its aggregates | The same through a whole leave, also with a model that lags | `wind_down` is gone |
| `test_odd_fields.py`, `test_guest_admission.py`: a refused guest runs on | The first makes its guest ignore refusals | It now exits |
| The last voter waits for a successor that missed 100 steps | The same for 100, 108, 116 and 124 | It had passed by luck |
| `cli/test_leaving.py`: the last voter stays for its heir, with a lengthened wait | The same, with no constant changed | That wait is gone |
| The broken builds `no_abstention` and `leavers_do_not_wait`, and the patched constants in `tests/cli` | The same, at their new places. The drowsy peer still looks every 2 s | Moved |

## With pruning

A second reader compared the first four rows with their old forms, and found each as strict. The first fails if nothing is pruned. The relay's tests now count more bytes against the same limits.
The test at the least disk still demands that step 1 is pruned. The last row is that reader's own. Another found it as strict: both old assertions remain, and it fails if `could_follow` passes every state.
Under today's rule it does not look at what the member says. That member pauses and asks for a renewed invitation, with no word of a second ledger.

| Old test | New test | Why |
|---|---|---|
| `test_the_ledger_levels_off_while_the_voters_stay_the_same`, an expected failure, summed the blocks from height 1 | The same steps and limit, on all stored blocks and states. A peer keeps 50 recent blocks in it, not 1,024 | From height 1 a pruned ledger sums to nothing. Its 400 steps are fewer than the blocks that a peer keeps on purpose, so unchanged it would still fail |
| `test_a_lone_relay_keeps_to_the_least_disk_that_it_may_join_with` and the test before it counted bundles | The same limits, on all packs but aggregates, and on the most blobs ever held | No bundle is saved any more, and the peak is now within a step |
| `test_a_peer_that_prunes_verifies_while_it_runs` gave history 100 kB | It gives the least that `join` takes | Slices have grown, so `join` refused that limit |
| `test_invited_blocks.py` named the block just after a start, and its first test was an expected failure | It is named before the start, as `join` does. The first test passes, and also demands the right refusal | The comparison is now made as a peer starts |
| `test_a_member_does_not_give_up_its_saved_steps_for_a_copys_longer_ledger` | The same, with one signer allowed. It also runs under today's rule, and demands that no snapshot is taken | The copy can no longer prove a base, so the guard behind the proof would go untested |

## With a line for every gradient

These have had [a second reading](#second-reading-of-lines-and-rounds).

| Old test | New test | Why |
|---|---|---|
| `test_audit_policy.py`, `test_audits.py`, `test_late_headers.py`, `test_second_audits.py`, `test_redone_steps.py`, `test_attacks_on_audits.py`, and one test of auditors in each of `test_forgers.py`, `test_streaming.py` and `lab/test_stand_ins.py`, and two in `test_waiting.py` | `test_checks.py`, `test_attacks_on_checks.py` | They asked that a lie is found some day. Every simulated run now fails if one counts at all |
| The tests of challenges in `test_fair_trials.py`, `test_attacks.py`, `test_cases.py` and `test_slow_uplinks.py` | None, but the last keeps its workload | No rule asks an owner for its inputs or suspends it any more |
| The tests of vetoes, alerts and trust in `test_cases.py`, `test_stalled_trials.py` and `test_attacks_on_trials.py` | Those of refutations in `test_cases.py` | An accusation alone does nothing now |
| Time limits in `test_round_changes.py` (dead leaders, slow gradients), `test_slow_uplinks.py` (two steps to upload) and `test_roll.py` (slow steps) | Each has one more gradient for each checker and step | Calm steps could not meet them |
| `test_catching_up.py`: a long download | The sources of its first three checkpoints fall silent | Its moves had come from [a bug](bugs/slow-disk-restarts-download.md), with writes of 5.02 s against a patience of 5 s |
| `test_comings_and_goings.py`: a successor that is catching up | The lone voter's gradient takes twice as long | It no longer audits itself. This keeps its pace, and so the successor's workload. Read: as strict |
| `test_old_disks.py`: the only voter's lost disk | It waits until the others hold the last step | It had relied on their keeping up, and a lone voter is quicker now. Otherwise the steps go with the only disk. Read: as strict, since no majority had saved those |
| `test_shams.py`, and the bans in `test_exhibits.py` | A wrong tile, or a task that is not exact | They feigned exhibits in an exact task, whose refutations have none |
| `test_roll.py` (a lone voter), `test_decoy_blocks.py` | They look for the ledger's accusation in place of an auditor's note | |
| The broken builds `gradients_passed_unseen`, `one_attester` and `no_second_audits` | The first has no checkers, the second bans nobody, and the third is gone | Nothing looks at a tile twice. `gradient-audit` now covers every gradient, and `signs-its-gradient` the attackers' |
| The broken builds with stale gradients | They keep a gradient for the next step, and have no checkers | A redraw keeps the batch now, so a step's first gradient does not go stale |
| `test_noise.py`: sure of only some examples, an expected failure | 48 steps in place of 12 | Each checker lets a first near miss pass, so the bug shows later |
| `test_debts.py`: nothing but debts | The debtor computes quicker | Its first new input had won a race by luck |

## With late lines

| Test | Change | Why |
|---|---|---|
| `lab/promises.py`: no step holds an unchecked gradient | If no honest host has repeated a pledged gradient, the checker computes it, and it must be true | The hostile fill about one late line in 200, which the rules allow for a true gradient |
| `test_attacks_on_checks.py`: a burst costs one exchange | Interludes are not counted as redone exchanges | A block of pledges ends none |

## Second reading of lines and rounds

This covers the two tables above, and the rows on `test_rounds.py` and `test_waiting.py` below. The broken builds were read and not run.

| Change | Verdict |
|---|---|
| The deleted tests of audits, vetoes and challenges | Their mechanisms are gone. The promise checker is stricter than they were, since it fails any run in which a lie counts |
| Time limits with a gradient more for each checker | The workloads are the same, and the limits grew by what a step now computes |
| `test_catching_up.py`, `test_comings_and_goings.py`, `test_debts.py`, `test_roll.py`, `test_decoy_blocks.py`, `test_exhibits.py` | As strict. Only the set-up or the name of an event differs |
| `test_old_disks.py`: the only voter | As strict. A step that only the lost disk held cannot be kept |
| `test_shams.py` | Stricter: no juror may compute before it has the exhibit |
| The broken builds | `gradient-audit` and `signs-its-gradient` are stricter. **Weaker:** no broken build fails `no-free-lie` any more. `tile-audit` fails at the first wrong tile, long before it would |
| `lab/promises.py` computes a pledged gradient itself | It was **weaker** than it need be, and excused unchecked pledges in a swarm without attackers. Restored for those. It had also ignored its own result since that became an `Answer`, and so failed two sound runs |
| A burst's interludes, and `test_waiting.py` | As strict |
| `faults/test_rounds.py`: framers are convicted | It was **weaker**, as nothing showed their ban. A second test now does, within the old six steps, with marked members |
| The rest of both `test_rounds.py` | As strict for honest trainers, over more steps. A slow or restarted member is now seen to count in one step that draws it |

These changes had no row.

| Change | Verdict |
|---|---|
| `test_debts.py`: a debt that is paid with a lie went from 12 seeds to 2 | Restored to 12. Its assertion is stricter |
| `test_bad_batches.py`, `test_flipped_bits.py` and `test_near_misses.py` lost `audit_rate = 1` | As strict, since every gradient is checked |
| `test_dialable_attackers.py`: a resting owner in place of a suspended one | As strict. No rule suspends an owner |
| `test_flaky.py` counted only suspensions as a contributor | As strict. Sitting out after a refutation is new |
| The two stale gradients among the broken builds have no checkers, in place of lenient audits | As strict. They must fail the same checks |
| `test_others_bytes.py`: a copied signature | As strict, on `Reports` in place of the checker |
| `test_attacks_on_trials.py`: an accusation that lapses deposes no leader | Deleted. No accusation ends a round |
| `test_delays.py`, `test_nights.py` | Stricter: expected failures now pass |

## Beats

A second reader found the first row **weaker**: it tried only a swarm with votes to spare, and [at the floor the promise was broken](bugs/seat-swapping-stops-steps.md). That case now has its own test.
The others are as strict. A seat that comes within the minute follows the product, and the case of 3 s still has the old limit.

| Old test | New test | Why |
|---|---|---|
| `test_comings_and_goings.py`: a handover is not renewed, nor prolonged by coming back twice | Members that keep coming back hold up neither leavers nor steps | The ledger has no handover any more. The promise is now tested on a running swarm |
| `test_leaving.py`: a lone voter whose crowd has gone; `test_rounds.py`: rounds of twenty minutes | They count tries in place of blocks | Beats add blocks |
| `test_leaving.py`: a peer that asked for a seat and has gone | One that has got its seat may take 8 s, as any voter | A beat now seats it within the minute that it waits |
| `test_old_disks.py`: a lost disk loads its model | The layout is one block old | A beat now follows it at once |
| `test_waiting.py`: inputs that a quarter drop | It reads the block in which they drop, not the last one | After a redraw no gradient is computed, so the last has none to compare with |
| Hooks on `hand_over`, `handing_over` and `calls_for_handover` | The same hooks on beats | Names only |

## Pieces, the ladder and rounds in one turn

A second reader found the flaky machines, flipped bits and rot **weaker by design**: a first fault is signed and marks its peer. They still demand that nobody is banned and nothing wrong counts.
They never took a marked peer's case away, and [it was then banned](bugs/marked-without-its-case.md). That now has a test. The short vector's limit is weaker beyond 15 columns, and the other rows are as strict. The broken build was read and not run.

| Test | Old | New | Why |
|---|---|---|---|
| `faults/test_flaky.py` | A flaky machine signs nothing wrong, and one that always differs is banned from an exact task | It may be marked once, and nothing wrong of its own counts. No machine is banned in either kind of task, through four restarts | Work is computed once |
| `faults/test_flipped_bits.py` | Nobody is accused | The same for a marked machine. A clean one may be marked. Every committed tile and slice must also be one that a sound host gets | The same |
| `tasks/test_disk_rot.py`, `test_files_watch.py` | Rot is found before its result is used | `tasks/test_files.py`: a thorough look finds it, and `test_flaky.py`: a rotten file bans nobody. **Weaker:** the first wrong result is signed, and refuted | The watchers are gone |
| `test_exhibits.py`, and nine tests with `no_second_chance` | One conviction bans | The same limits and assertions, with every member marked beforehand | They test what follows a ban |
| `protocol/test_cases.py`, `test_wobble.py` | A ban at the first or third offence | A mark, and a ban at the second | The ladder |
| `test_a_burst_of_lies_in_one_slice...` | No check is made twice | None of an honest author | A checker that sees another root computes again |
| `faults/test_rounds.py` | Everybody trains in each step, framers and a machine that differs are banned | Every drawn honest trainer counts, over 20 steps in place of 6, and a step takes 1.3 turns in place of 2.6. They are convicted, and that machine stops itself | Fewer trainers, and the ladder |
| `protocol/test_rounds.py` | Trainers fill 70% of the rows | Half of as many rows as they could | No wait counts empty rows |
| The broken build `jurors_convict_unseen` | One edit | Its accuser also keeps to one victim, which goes on computing. With one edit the checker reports the honest suspension | The ladder |
| `test_an_owner_gains_little...` | The mean of 50 draws | Of 500, with the same limit | One draw in a thousand is 50 times the usual, so 2 to 5% of seeds failed with either cut |
| `test_a_short_vector_is_still_spread...` | Over any number of columns | Over up to 15 | A run's width cannot follow the grid |

## With near misses that do not count

A second reader found the first row stricter. The second is **weaker**: a peer that keeps missing now meets no jury and so no ban, and only sits out ever longer.

| Old test | New test | Why |
|---|---|---|
| `test_near_misses.py`: a peer that rarely misses is not accused, and a checker has noted a miss | It is not accused or suspended, and its three misses do not count | Checkers keep no such notes |
| The same file: a peer that keeps missing is suspended by a jury's fourth finding | It is suspended at its fourth refutation | Checkers refute a near miss, and no longer accuse |

## Second reading of the broken builds, with lines

| Change | Verdict |
|---|---|
| `one_attester` no longer expects bans, and `no_second_audits` is gone | Sound. Both tested what follows a wrong tile that has counted, and nothing follows now. `tile-audit` still fails on the first such tile |
| `gradients_passed_unseen` has no checkers | Sound, but **not enough:** `gradient-audit` was content with one checker, so it passed a build in which one ally confirms a lie. It now counts them, and fails the new build `one_checker` on 295 of 342 gradients |

Another reader read that reader's own changes, and did not run them. The first row is stricter, and the third as strict.
The second is **weaker by design** for a pledged attacker, whose gradient no honest peer need have checked, and the checker takes the product's word for who was pledged. It is stricter for honest authors, whose checkers are now counted.

| Old | New | Why |
|---|---|---|
| `tile-audit` excused a tile whose line began with five allies, and `no-free-lie` allowed 50 wrong tiles | No wrong tile is excused, and `no-free-lie` is gone | The lead among 40 is six |
| An honest peer must have checked an attacker's gradient | Or three allies, if it was pledged | The rules let them fill a late line. `signs-its-gradient` still demands that it is true |
| `test_overview.py`: a ban quotes an `Input`, and a gradient takes 0.05 s | It quotes the liar's `Checked`, and takes as long as that machine's profile says | A refutation rests on the signed root. The recording's machines had become quicker |

## After attacks on beats

A second reader found the first row as strict, and it hides no fault. With the old gradients the schedule still keeps every promise, but its first block holds a step, so it no longer reaches the pause.
With the slow ones it pauses until the founders are back, and the test fails if the roll has no floor.

The second row is **weaker**, by reading: a ban may take 40 steps, and `verify` prints the new sentence for every sound run, so it says nothing of rounds.
The third shows its bug with an error three times as large, and so asks more of a fix. A wholly fitted model did pass 48 steps with that error.

| Test | Change | Why |
|---|---|---|
| `test_leaving.py`: founders go before the first step | Their gradients are slow until the healing. The seed and the assertion are the same | Steps now go on beside a handover, so the first block held a step and the pause never came |
| `test_verify.py`: a liar in rounds is banned in 6 steps | In 40, and with `verify`'s present sentence, as in `test_large_rounds.py` | It trains in three steps of seven, and must be convicted twice |
| `test_noise.py`: sure of only some examples, an expected failure | The unsure values are 0.06, not 0.1, and the error is 1e-6, not 3e-7. A wholly fitted model allows that too | The bug stayed hidden in one draw of five |

## Places without a vote

A second reader compared the old and new tests, and ran the new ones.
The first row is **weaker by design:** two waiting members no longer meet any cap, which `test_the_first_of_many_invited_never_outnumber_the_voters` now tests. The dead one has the same 30 s.
The second is as strict, since it still fails if the cap is one more or one less. The third hides no fault: it adds only the only voter's own root, and the old line excused that in any step that used it.
The fourth is as strict. Only the missing pledge differs between its refusal and its acceptance.

That reader also read the changes that amendments made to `test_bad_batches.py`, `test_grid.py`, `test_versions.py`, `test_surroundings.py` and `lab/schedules.py`. They follow new signatures, and change no seed, limit or assertion.

| Test | Change | Why |
|---|---|---|
| `test_comings_and_goings.py`: only one of two waiting members contributes | Both do. Neither votes, and the dead one still loses its place | [The rule has changed](sign-up.md#places-without-a-vote) |
| `test_ledger.py`: probation is capped | At 24 for 8 seats, where it was 1 | The same |
| `lab/promises.py`: no gradient counts unchecked | The only voter's own root counts as checked from the step that confirms it, and not only from one that uses it | Such a gradient came late at step 12, and fell due at step 16, when there were two voters |
| `test_pledges.py`: a leader drops a pledge | Its block without roots also credits no checks | Voters now refuse [credit](credit.md) for which the block has no root |

## Attestations in one message

A second reader compared the old and new tests, and accepted both. The first keeps its old seed, and allows no failed round in any of the four. The second only follows the new message.

| Test | Change | Why |
|---|---|---|
| `test_hostile_lines.py`: the next leader cannot call off the checks | Its seed and three more, with at least four attempts in all | Its attacker had been the next leader once, at the last height, and with other timing never was |
| `test_lines.py`: an ignored attester, and one that dawdles | They find the passed-on attestations in `Attested` | Those no longer travel singly |

## One check for every task

[The tolerance is gone](one-check.md), and with it what they tested.

| Test | Change | Why |
|---|---|---|
| `test_near_misses.py`, `test_noise.py`, `test_fitted_room.py`, `test_wobble.py`, and two swarms in `test_float64.py` | Replaced by `test_last_digits.py`, and the machine's test in `test_calibrate.py` | Machines that differ in float32 are now turned away. Those in float64 differ by 1e-16, and no longer by a whole digit in every value or by 1e-4 |
| `test_attacks_on_checks.py`: `Coy`; `test_shams.py`: a gradient without its exhibit; `test_cases.py`: near misses, and an input of another grid | Removed | No gradient is shown, and none has an exhibit |
| `test_exhibits.py`: two bans; `test_cases.py`: an expired case | They use tiles | Likewise |
| `test_flaky.py`, and the `inexact` design of the promises | In float64. The checker now holds attackers' inputs to the true bytes there too | Plain would repeat the exact case |
| `test_fixed_hashes.py` and the self-test | Pinned anew with the unchanged kernels | Their transcript had the deleted `gaps` in it |
| `test_radius.py`: a radius under three spreads | Among four peers it may be as long as the rare input | [That room](bugs/rare-classes-are-clipped.md) is the fix. The tests with liars and captured columns are unchanged |
| `test_whole_runs.py`: a lagging average | 8 bits, as `init` gives a script, in place of the simulator's 4 | It failed with that room. At 4 bits the running statistics spike, [and more so now](bugs/rare-classes-are-clipped.md) |

A second reader, who wrote none of these changes, found:

| Test | Reading |
|---|---|
| `test_whole_runs.py` | **Rejected, and restored to 4 bits.** Its workload was changed after a failure, and the test was right: a lone member's radius got [twice the intended room](bugs/rare-classes-are-clipped.md). With that mended it passes as it was |
| `test_radius.py` | Accepted for four peers, where no radius under three spreads can hold a mean with the rare input. The first test's exception also covered 20 and 200 peers, which have their old bound again |
| `test_last_digits.py` | Stricter on lies, but its machines differ only by less than the judge's margin. The deleted tests had tipped kinks, and [those did convict honest machines](bugs/ties-convict-in-float64.md). `test_float64.py` now has real ones |
| `test_cases.py`, `test_exhibits.py`, `test_shams.py`, `Coy` | Accepted. Only tiles and slices have exhibits now, and the remaining assertions are the same |
| `test_flaky.py` | Accepted. It is stricter by one expected failure |

## After rounds lost their tiles

A second reader compared the old and new tests, and accepted them. The first still requires a forged tile. The third computes each input again, and the last two only add checks.
The deleted test also restarted a member between rounds, which is now left to the random schedules.

| Test | Change | Why |
|---|---|---|
| `test_rounds.py`: a tile that an ally attests | It runs single steps, with the same seed and assertions | Rounds have no tiles to forge |
| `test_rounds.py`: attesters are sent no carry | Deleted | So is the code that it tested |
| `test_flipped_bits.py`: `assert_no_harm` | Where few train, each part of a slice must be an input that a sound machine computes too | It knew only tiles as parts |
| `tests/promises`: `tile-audit` | A slice without tiles must be, bit for bit, what its archived inputs give | The trial of rounds had nothing left to observe |
| `test_interludes.py`: nothing is uploaded twice | It also counts each input that a member gets from any holder | Rounds send no input to an owner |

## After trainers were no longer chosen by rows

The same seeds now draw other trainers. A second reader accepted both: a ban still has three steps from the first lie, and `Frame` now signs its false root without delay.

| Test | Change | Why |
|---|---|---|
| `test_rounds.py`: a large swarm bans the liars | Its three steps for a ban count from the first in which a liar trains | It took for granted that one trains at step 2 |
| The attack `Frame` | It forges its report, and no longer its job's result | It doubted its own false result and computed again, so a step could end before it had signed anything |

## After late lines were scattered

A second reader accepted both, and ran them. The first is stricter: seed 0 stays, with the same assertion.
`PlayDead` still acts on the one coin that decides its pledge, and its test still demands the charge and the accusation.

That reader also accepted that `test_handovers.py` sets `CONTRIBUTORS_PER_SEAT` to 0, where it patched the deleted `_room_without_votes`. Both leave no place without a vote, and the test still asserts that its member has no seat.

| Test | Change | Why |
|---|---|---|
| `test_hostile_lines.py`: a leader swamps an author | Seeds 0 to 3 in place of 0 | With other stand-ins, seed 0 no longer showed the bug that was open then |
| The attacker `PlayDead`, in `test_late_lines.py` and its random faults | It reads only the coin of its own block of pledges | It asked for its line under other coins, where it now has none, and crashed |

## After a returning peer began to read its ledger before a break

A second reader accepted this as equally strict.

| Test | Change | Why |
|---|---|---|
| `test_stopping_around_breaks.py`: after a short or a long break | The peer signals itself when it opens its store within the event loop, no longer at the first opening | A peer now looks for amendments first. So the signal came before the break, in every run, and the peer rightly ended with status 0 while the test waited for the break. It was no race |

## A fixture that ended before its second ban

A second reader accepted this: it is as strict on seals, and looser on when the ban comes. The swarm of `test_seals.py` supplies a ledger with two bans, but ended four steps after its newcomer was seated. That is now step 11, when one trial is still open, and its ban follows within three steps.
The fixture now waits up to two simulated seconds for both bans. Its seed and all assertions are the same.

## A lacking file, a lost folder's code, and the last instant before a break

A second reader accepted these. The first two refuse more than before. The third still forbids a lost signal, but allows death by that signal in one instant, where it demanded status 0.

| Test | Change | Why |
|---|---|---|
| `test_late_settings.py`, and the last of `test_caches_on_disk.py` | The start without the file must be turned away by its name. The later starts are checked as before | Such a peer no longer trains, or gets as far as its machine's test |
| `test_early_invitations.py` | A private address in place of loopback. A new or postdated line is now refused too | The code replaces the hour, and loopback is exempt |
| `test_stopping_around_breaks.py` | "before exec" signals just before the handlers are removed. A signal within `execv` must end the peer by that signal, though its handler is starved | Status 0 there needed a handler, which could lose the signal. The expected failure sent it to one thread that blocked it, which no `kill` can do |

## Quick peers at the first step

A second reader accepted this, since time is what the bug cost. It has fewer seeds and a slower heartbeat, so the reader ran six other seeds with the usual one: the quick peers cost -11 to 5 s. It fails if each redraw renews the draw.

| Test | Change | Why |
|---|---|---|
| `test_delays.py`: a few quick peers | An expected failure that forbade a redraw is now a passing test: they may cost the first step half a gradient, on average over four seeds | [The redraw costs no time](bugs/first-step-redraws.md), and avoiding it made the worst case slower |

## After one long pause began to count as one miss

A second reader accepted this. The helper `after_step` in `test_one_turn.py` now shows every member as having voted, as a real block would. Both tests that use it keep their assertions, and pass without that line too.

## Hostile trainers and their rounding errors

A second reader accepted these only as tests of lesser claims. They are not as strict as those that they replace, which had never passed, and both limits stay in the manual.

| Test | Change | What is no longer asked |
|---|---|---|
| The verdict `contributors` where few train, and the last of `test_few_train.py` | An honest peer must have computed every hostile input | That most authors are honest |
| `test_few_train.py`: a gradient that is left out | One member may leave out at most 16 in 300 steps | That its rounding error comes back |

## Lost folders in the recorded load

Each of the first two failed `progress` once. A second reader accepted them as equally strict, and both seeds were run again.

| The load | Now | Why |
|---|---|---|
| Left a watcher its key on an empty disk, which `watch` refused | A watcher loses its key too | A bare key may be a member's, and a watcher's is worth nothing |
| Emptied a folder during a partition, so that `join` found no contact and ended | Its owner tries again, as told. The verdict allows that only in a partition | An invitation that nobody answers gets a quick error, and the service tries again |
| Joined a lost folder with its first invitation | Its owner gets a line for the code that `join` prints | That is now the documented way |

## Pledged roots, inherited state and silent voters

A second reader accepted these as equally strict.

| Test | Change |
|---|---|
| `test_last_digits.py`, `test_amendments.py` and the simulator's checker | They read a step's roots through its pledges, since its block no longer repeats them |
| `test_successor_chains.py`, `test_migrate.py`, `test_credit.py` and `test_inheritance.py` | The same forgeries, written into `Origin.state` |
| `test_nights.py`: a third of the voters is relieved | The expected failure at 10 s stays, beside passing cases at 15 and 20 s |
| The verdict `no-suspension` | It reads the suspensions once, and not for each peer |

## A first step without most of the invited

A second reader accepted these. The last is a promise that was given up, which the threat model now says.

| Test | Change |
|---|---|
| `test_roll.py`: attackers that join first | Steps may now come. They must still have no vote, after 150 s in place of 60, and although the invitations could have expired |
| `test_amend.py`: other text | It waits for 100 steps on the new data before it ends the run. The limit on the loss is the same |
| `test_sign_up.py`: the first of many invited never outnumber the voters | Deleted |

## Broken jurors, after ballots gained a tag

A second reader accepted this. The edit `jurors_convict_unseen` in `test_broken_builds.py` no longer matched the source, and now passes the tag on. Its trial and verdicts are the same.

## Restored

0a0c8730 replaced two expected failures in `test_few_train.py`, and the verdict `contributors` where few train. Their second reader found the replacements less strict. So all three are back, and the new checks stand beside them.
The loads that ran between the two commits had the weaker verdict.

## The last readings

| Test | Change | A second reader |
|---|---|---|
| `contributors`, and two expected failures in `test_few_train.py` | Restored, beside their replacements | Accepted: stricter than either alone |
| `test_membership.py`: withdrawn invitations | It no longer asserts step 0, since the run may now begin after a minute | Accepted. It still asserts the seats, and the message of a run that has not begun |
| `test_forfeits.py` | The case of former members gave way to one of members without a vote | Accepted. Those without a vote still set no allowance, but can now exceed it |
| The recorded load | A lost folder tries once more after the partition, not during it. Liars get the new release after an upgrade | The first is sound, although later tries no longer fall within a partition. The second was weaker, and is [mended](bugs/checks-that-misjudged.md) |

## Acquittals at revision 2

| Test | Change | A second reader |
|---|---|---|
| `test_cases.py`: the author that is always acquitted, and whoever cannot be confirmed | The verdict is `UNSURE` in place of `INNOCENT`. The terms are the same | Less strict at first, since nothing showed that a liar gets that verdict, and [it could get the other](bugs/acquittal-undoes-a-liars-term.md). Accepted together with that bug's two tests |
| `test_attacks_on_checks.py`: voters do not take a leader's word | The harm is any block that refutes the honest author, and no longer a term at the end | Accepted: as strict, and trusting voters still show the harm |

## Storage

| Test | Change | A second reader |
|---|---|---|
| `test_database_header.py`: the best step from a long log | Its second half, that any loss on new data replaces the best step, is gone | Accepted. That half asserted a bug, and `test_ruinous_data.py` recovers the step from the log in six cases, one of them on the new data |
| `test_joining_late.py`: 31 days away | It dates the bookmark back too | Accepted. No assertion changed |

## The roll

| Test | Change | A second reader |
|---|---|---|
| `test_roll.py`: unused invitations and leavers | The second leaver of seven is refused, where the third was | Accepted. The rule is stricter, and the test still asserts the refusal, later steps and a roll of four after the withdrawal |
| `test_comings_and_goings.py`: withdrawn invitations | It sets a census, and ends a block between the two statements | Accepted, with the same assertions. It no longer covers both in one block, which now keeps the higher bound |
| `society.py`: members who wait for votes | At revision 2 they belong through a successor until they expire, and a recovery owes them no seat before they call | Accepted. It is stricter: without the rule that counts them, the long histories fail. They were owed no seat before either |

## Amendments and upgrades

| Test | Change | A second reader |
|---|---|---|
| `test_amendments.py`: a stale word on a voter's rules | It names the revision after the known one, and no longer 2 | Accepted. A 2 is now refused as no news, before its age is looked at |
| `test_amendments.py` and `test_rolling_upgrade.py`: upgrades | They go from the known revision to the next | Accepted: the same assertions |

## Batches, routers and the checker

| Test | Change | A second reader |
|---|---|---|
| `test_batches.py`: a kept batch after a redraw | It takes one step first | Accepted. The assertion is the same |
| `test_failing_batches.py`: epochs end | It counts batches that wait, and not two uses of each | Less strict: it misses a batch that comes too late, and [some did](bugs/outage-costs-the-last-batches.md). Accepted together with that bug's tests. Lateness in mid-run still has no bound |
| `test_routers.py`: a router that cannot help | A failure and no address, in place of an error | Accepted: as strict. It looks for mappings before closing |
| The verdict `two-thirds` | A recent leaver counts where its own log has the vote | Accepted. It allows more, but only on a logged vote, and a case without one still fails |
| The verdict `upgrade`, and `test_shared_uploads.py` | The rules must begin without the liars, and only attackers may be left out | Accepted: both are stricter |
| `test_amendments.py` and `test_rolling_upgrade.py` | The next revision is `KNOWN + 1`, not 2 | Accepted: as strict |
| The attack `cry-wolf` | It accuses even if it owns no tile | Accepted: it attacks in more draws, and no assertion changed |
| `test_broken_builds.py`: `gaps_left_open` | Its edit follows a new name | Accepted. It removes the same call |

## Exports, keepers and the dashboard

| Test | Change | A second reader |
|---|---|---|
| `test_export_every.py`: `runs_in` | It reads only safetensors files | Accepted. It skips only the reports that the test now adds, which have their own assertion |
| The swarm of the keepers' tests | It takes the number and size of its shards | Accepted. The defaults give the old workload |
| The dashboard's page without its server, and after the end | "no contact" for "stopped", and a notice where there was none | Accepted. Both assert exact texts, and the old ones [misled](bugs/dashboard-misleads.md) |
| `test_automatic.py`: the stand-in for `fetch_run` | It takes a third argument | Accepted. No assertion changed |
| `test_successor_beginnings.py`: the buffer made from replaced data | It also runs without the amendment | Accepted. The old case and its assertions remain |
| `test_lingering.py` and `test_leaving_among_liars.py`: the last evaluation, and a lost log | Each gains a test | Accepted. No earlier test changed |

## The odds of late lines, and checks that are passed on

| Test | Change | A second reader |
|---|---|---|
| `test_late_lines.py` | It runs with the old account among 34, and with the true one among 60 | Accepted. No assertion is weaker |
| The swarms that pledge in `test_nights.py` and `test_pledges.py` | They keep the old account, and the leads that are asserted follow the new one | Accepted. The workload is the same, but no night with pledges runs at the true odds |
| `test_checks.py`: a member sends two reports | It counts only those that their signers send | Accepted. It counted distinct reports, and a forwarded one is nobody's third |
| `test_founding.py`: the bits of a built-in task | 4, 8 and 8 | Accepted. It is as exact |

## Forks and trust

| Test | Change | A second reader |
|---|---|---|
| `test_reaching.py`: the copied folder | A copy is refused on the same machine, and warned of on another | Accepted. The old assertion stays, and one is added |
| The forgers in `test_trust.py` and `test_snapshots.py` | They hold four keys, not three | Accepted. They are stronger, and a new test shows that three prove nothing |
| The lost folders in `test_join.py`, `test_stragglers.py` and `test_successor_chains.py` | Each first answers its code | Accepted. No assertion changed, but the last now uses the earlier run's line only to get the code |
| `test_successor_chains.py`: the full folder with a damaged database | It gives `at_step` | Accepted. No founder runs there to prove the model, and the test is about room |

## Bounds on neighbours

| Test | Change | A second reader |
|---|---|---|
| `test_nobody_downloads_without_end_by_seeming_to_catch_up` | It waits until its voter counts as silent, in place of 20 steps | Accepted for downloads, whose assertions are the same. The old wait ran out because a step takes 4.6 s there, and 8 s for the first seven after the voter falls silent |
| `test_an_honest_relay_lets_a_newcomer_past_the_only_dialable_voter`, `test_a_neighbours_messages_are_charged_for_their_processor_time` | They are no longer expected to fail | Accepted. No assertion changed |

## The operator's tools

| Test | Change | A second reader |
|---|---|---|
| The fixture of `test_following_from_behind.py` | `init` gets its own last step as `--at-step`, and the members a larger disk limit | Accepted. No assertion changed, and the follower under test gets no `--at-step` |
| `test_what_was_proposed_in_a_pause_lapses_when_the_members_end_that` | At revision 1 it passes, with three motions | Accepted. The third is the withdrawal, and it still asserts that nothing more is enacted or pending |
| `test_a_step_that_damage_has_raised_in_the_log_hides_no_later_one` | No expected failure | Accepted. It is stricter |
| `test_failing_batches.py`: `one_epoch` | It takes the run's length | Accepted. The default gives the old workload |

## Notices, shown inputs and expired cases

| Test | Change | A second reader |
|---|---|---|
| `test_flaky.py`: one fault costs a suspension | At revision 2 it waits 38 steps, not 12 | Accepted. The longer wait is the notice's recorded cost, and revision 1 keeps the old one |
| `test_flipped_bits.py`, and the fixture `no_second_chance` | The set-up waits out the notice, and the fixture serves one | Accepted. No assertion changed |
| `test_last_digits.py`: a liar sits out ever longer | It sends 1.1 times the truth, not its opposite | Accepted. The bounds are the same, and a new test requires the old liar's conviction |
| `test_cases.py`: an expired case | At revision 2 the first expiry is free | Accepted. It asserts that, and then all that it did before |

## Tests that a new random draw or rule failed

| Test | Change | A second reader |
|---|---|---|
| `test_two_proposals_end_a_round_without_a_timeout` | No timer may fire, and the mean time is bounded in place of the longest | Accepted. It fails on a build that ignores a divided round, and each round's end keeps its bound. One slow second round could now pass |
| `test_the_radius_is_as_if_all_trained` | No busy values, six seeds, and 15% for 20% | Accepted for what it covers, which is less: it no longer compares the radii where a few values dominate, and there they [differed by up to 45%](bugs/radius-test-passed-by-chance.md) |
| `test_jurors_earn_a_check_unless_they_vote_without_computing` | The lazy juror is not the accused | Accepted. No assertion changed |
| `test_an_accuser_with_an_open_case_or_a_suspension_may_still_refute` | Two expiries come first | Accepted. It still asserts that the accuser is suspended |
| `test_a_follower_is_shown_the_amendments_that_it_catches_up_with` | It gives `at_step` | Accepted. No assertion changed |
| `test_a_member_sends_two_reports_and_reads_only_those_of_its_committees_arc` | It counts only a member's own reports | Accepted. The exact count stands. It does not count reports that are passed on |
| The broken build `jurors_convict_unseen` | Its victim ignores its notice | Accepted. The checker must give the same three verdicts |

## Small disks, links and waiting tasks

| Test | Change | A second reader |
|---|---|---|
| The tests of a sleeper with a small disk, a flipped length and a task that waits for a file | They are no longer expected to fail | Accepted. No limit or workload changed. The first asserts more, and the last has one more case |

## Successors, damaged files, slow lines and seats

Both refused changes were ours. The first is undone, and its bug [is fixed](bugs/founder-drops-the-last-steps.md). The load of the second is back, and its bug [is fixed too](bugs/leavers-strand-a-lost-disk.md).

| Test | Change | A second reader |
|---|---|---|
| `test_a_follower_is_shown_the_amendments_that_it_catches_up_with` (test_amend_files.py, e9843102) | `at_step=0` becomes `trusted=True` | Accepted. Outdated: the test hides the model, and `--at-step` no longer means trust. The assertion is the same, and the check of the last vote is no longer waived |
| `test_a_member_with_a_full_folder_and_a_damaged_database_follows` (test_successor_chains.py, e9843102) | `at_step=12` becomes `trusted=True` | Accepted. Outdated likewise. The damage, the limit and the assertion are the same, and no step may be given up any more |
| `test_it_takes_a_model_whose_steps_are_withheld_only_on_its_owners_word` (test_following_from_behind.py, e9843102) | It joins again with the option that the refusal names, in place of its `--at-step K` | Accepted. Outdated. It still requires the refusal, an unchanged run file and then "cannot check". It does not pin the option's name, but the next row shows that `--at-step` is not enough |
| `test_a_founder_cannot_pass_off_trust_in_its_model_as_giving_up_one_step` (test_successor_proofs.py, e9843102) | It drops the match on the warning, and requires "nobody has proved" with `at_step` given | Accepted, and stricter. The old one asked only for a warning, with which the forged model still passed. The new one asks for a refusal. `contacts=()` loses nothing, since nobody serves the forged run's id |
| The fixture `found_successor` (test_following_from_behind.py, f1ef29e2) | The earlier run gets `checkpoint_steps=1024`, so that no checkpoint falls among the missed steps | Refused. The old test was right: upgrading.md promises those steps to a member that stopped a few early, and `init --from` in a full folder prunes them. That repeats on real peers 4 steps behind, and the successor then pauses. The edit changes the workload to miss a fault, with no fix or expected failure. It can stay once `make_room` is fixed and a test has a checkpoint among the missed steps. f1ef29e2 edits no other test |
| test_leaving.py, test_finding_the_run.py, test_one_ledger.py (a21e491c) | a peer that is to lose its ledger first waits for its bookmark | Accepted. Outdated: without a bookmark `join` now refuses by design, which has its own test. Faults and assertions are the same |
| `test_an_unreadable_old_log_stops_no_start` (5fd03c0c) | xfail removed, runs `join` by `succeed` | Accepted. It requires the same exit 0 with the same damage |
| `test_verify_sees_that_an_earlier_ledger_is_an_old_copy` (5fd03c0c), and the two of tests/migration/test_command.py (503ab0b6) | assert the new refusal, delete the `ended` file, then the old assertion | Accepted, and stricter: both checks must fire |
| test_changes.py `DERIVED` (461c7253) | gains `origin.height` | Accepted as a new field. No member checks it, which the open journal file and its expected failure say |
| `test_it_is_also_asked_if_the_founder_last_saw_the_heir_away` (461c7253) | xfail removed | Accepted. Body unchanged |
| fixture of test_following_from_behind.py (f64395af) | `checkpoint_steps=1024` removed | Accepted. It restores the workload that was refused above |
| `test_voters_may_die_while_a_handover_waits_for_a_step[2]` (427cc64b) | xfail removed | Accepted. Body unchanged; it fails before the commit |
| `test_blocks_go_on_while_a_third_of_the_voters_is_silently_relieved_in_a_minute` (427cc64b) | xfail moves from 10 s to 3 s, 7 s added | Accepted. Body unchanged, and 10 s fails before the commit. 7 s passes before it too, so only 10 s shows the fix |
| `test_an_upgrade_counts_the_invitations_that_have_expired_since_all_were_withdrawn` (afb0091f) | xfail removed | Accepted. Body unchanged; it fails with the fix undone |
| `test_twenty_peers_fetch_under_twice_what_they_train_on` (test_streaming.py, 84635fc3) | The expected failure at 2 times becomes a passing bound of 1.1 times one more than the checkers | Accepted. The old bound cannot be met: in a first epoch the trainer and each checker must get each batch, and the test shows that one checker fewer is unsafe (1 in 171). It skips the first ten steps, as the old one did. So the impossibility covers about 4 of the shared case's 12 times. The rest is keepers' stock, which no test here bounds |
| Two tests of false snapshots (test_snapshots.py, 81d956e8) | A fixture lifts the new limit on an offer's size | Accepted. Without it their offers are never fetched. The assertions are the same, and the limit has its own test, which fails without it |
| `test_a_pause_behind_a_lone_relay_names_its_full_disk_and_ends_once_it_has_room` (test_stalls.py, 425aaf07) | The relay also has no memory to spare | Accepted. With memory there is no pause. The assertions are the same |
| Marks of expected failure in test_stalls.py, test_starved_steps.py, test_budgets.py and test_bounds.py (425aaf07, 1492c68f, 81d956e8, 69254430) | Removed | Accepted. That is stricter, and the tests now pass |
| Two tests in test_invited_network.py (af085fd5) | The expected failure becomes two cases and mocks the socket, and another test counts as attended | Accepted. It now sees real dials, the private case is still a strict expected failure, and the other test would miss its trigger |
| `test_a_trainer_that_withholds_only_under_the_same_leader_runs_out_of_turns` (test_few_train.py, 00707c4b) | It fixes the ranks in place of `View.leader`, and is no longer an expected failure | Accepted. The old patch bypassed the rule under test. The limit of 16 is the same, it adds two assertions, and it fails with the fix undone. |
| `test_an_outage_near_the_end_costs_no_batch` (test_failing_batches.py, 7012ad5b) | No longer an expected failure, with nine more cases | Accepted. The old case is among them, and all ten fail with the fix undone. |
| `test_an_export_says_when_its_step_is_not_the_runs_last` (test_export.py, 527c7d1b) | Its last export goes to another name | Accepted. It replaced a later export only by chance, which is now refused and has its own test. The assertion is the same. |
| `test_a_newcomer_that_never_had_a_seat_gets_none_from_a_successor` (test_successor_chains.py, df29f85c) | The lone organizer ends by `--steps 2` | Accepted. A stop during a vote is rightly asked about, and is not this test's subject. The assertions are the same |
| `test_nobody_is_asked_about_voters_whom_the_founder_saw_go` (test_last_vote.py, acbb6218) | The founder's height is one more than the follower's | Accepted. At equal heights the founder has not seen them go, and a new test requires the question there |
| `no_honest_suspension` and its case of a lost disk (dbd4b884) | The exemption is gone | Accepted. That is stricter, and no rule suspends an owner |
| `test_a_swarm_goes_on_after_a_handover_while_a_lost_disk_loads_its_model` (test_old_disks.py, 04fa92ec) | One slow step in place of two | Refused. With two leavers only the trigger was missed. With three, the old workload now pauses for at least 1,200 s (4 of 4 seeds), and went on before 427cc64b. Keep that case as an expected failure |
| `test_a_run_whose_founders_go_before_its_first_step_pauses_until_they_are_back` (test_leaving.py, 04fa92ec) | A direct history in place of a random schedule | Accepted. The old one fails only at its check of the trigger. The new one requires the pause, its reason and the resumption |
| `test_so_does_a_run_on_one_machine` (test_early_invitations.py, 04fa92ec) | It counts as attended | Accepted. The same refusal is required, and an unattended join is refused earlier |
| `seconds_to_fetch` (test_caller.py, d2ec64a2) | Gains `given=0` | Accepted. The default gives the old answers |
| Set-ups in test_giving_way.py, test_snapshots.py and test_restores.py (02edd4d1, f98765ed) | Moved into helpers | Accepted. The counts and assertions are the same |
| Three tests that found a successor from an old copy (b02761b1), and `test_the_batches_of_steps_that_are_given_up_are_dealt_again` (dfa34adc) | They add `--at-step` or `--moved` | Accepted. The assertions are the same, and the last still trains and diverges |
| Marks of expected failure in test_old_disks.py and test_large_swarms.py, and that of an emptied ledger (fffb923d, 1aeefa64, 3e4a2f9f) | Removed | Accepted. The loads and limits are the same or stricter |
| The test of a view of a mapped weight (96dd1b04) | It expects a refusal, and no longer that the view follows training | Accepted as being as strict against a wrong model. No test now asks that such a script trains |
| The tests of a sampler's and a data set's later epochs (a84f6ea1, 2c523e0a) | They raise founding's bound from 3 s to 1,000 s | Looser than the product, so that a busy machine cannot fail them. The reader saw the real `init` refuse both scripts |
| `test_founding_again_from_the_same_key_or_backup_gives_another_id` (e85a8b17), and the test of an archive's missed steps (e599bd76) | The first adds `--at-step 0`. The second has helpers, and its founder takes two steps | Accepted. The assertions are the same, and the old form of the second passes too |
| test_each_file_damaged.py (fe32413a) | Its Python is unbuffered | Accepted. Its forked commands lost their output |
| The test of a distant helper's damaged file (77fa582d) | One case is an expected failure again | Weaker on purpose, since its fix was undone. The bug is listed as open |

## Format 7: batches, commands, migration, attacks and promises

A reader who wrote none of these changes compared them with 0286e299. Most deleted tests were about mechanisms that are gone: tiles, juries, exhibits, accusations, hands, part batches, probation and the live rules of format 6. Many tests of real peers gained a member, because a run of two now pauses while one is away.

These had been weakened without need, and are strict again. They pass without any change to the product.

| Test | What is back |
|---|---|
| `test_failing_batches.py` | Outages near the end by an ordinary error, and not only by a lack of memory |
| `test_amendments.py` | A new rate is replayed to the byte. The floors are 150 and 250 batches, with the old eight batches in a step. `cry-wolf` must be convicted |
| `test_attacks_on_costs.py` | Junk is neither kept nor passed on, and requests for old blocks do not overtake a step. The limits are the old ones |
| `test_folders.py` | A migrated successor trains on. The stored one had reached its last step, so the test founds a further one |

These stay weaker, because the product does less.

| Test | What the product does now |
|---|---|
| `test_failing_batches.py` | A spell of errors [gave up batches or ended the run](bugs/errors-give-up-sound-batches.md). That is mended for spells of under about half a minute, and both expected failures pass. A batch that always fails costs four tries in each epoch, and not one |
| `test_float64.py` | [A tie](bugs/ties-convict-in-float64.md) can suspend an honest machine that is unlike its crew. The deleted expected failure is back |
| `test_bad_batches.py` | A batch that the task refuses is left out and named. A liar that signs an update for a failing batch is not convicted, though the update never counts. A peer that lacked memory tries again only after 5 s |
| `test_attacks.py` | A lie in a run's last step never counts, but is not punished |
| `test_pruned_folders.py` | Once the model of a ban's step is pruned, `verify` checks the signature and cannot compute the result again |
| `test_each_file_damaged.py` | One of two members that has lost its ledger needs a renewed invitation or `--moved` |

These were accepted, with the gaps that are named.

- Muon's parity is a new test, and compares only losses. The swarm's weights end 25% of the way from PyTorch's, but PyTorch's own end 19% away if its gradients get 1% of noise. `test_muon.py` holds the optimizer itself to 3%.
- `test_a_peer_that_stays...` now waits for the last loss. A peer that is stopped before it has measured that exits with 0, as it did before.
- `test_requests_do_not_swamp_slow_uplinks` is new, and times 14 of 20 members. It does not bound the slowest six.
- `test_invited_blocks.py` changed only its set-up.
- In `tests/promises`, `two-thirds` and the audits of slices are stricter. `churn` has no limit on a wait but that on a stall. No broken build makes `batches-once` fail, since `verify` refuses such a ledger first. The `text` design of `machines.py` has lost its audit of the archives.
- No test with whole peers checks that hostile leaders cannot choose their successors. No test compares format 6's reader with that format's own rules, but only with stored folders.

## After the switch to format 7

Another reader compared the tests with b2faf387. "Run" means that the old form was run on the new product.

| Test | Change | Verdict |
|---|---|---|
| `test_only_voters.py`, an heir that lost its block | A longer gradient, so that there is one handover | Run. The old test was wrong, since two leavers rightly leave to a voter who stays. But the new one dropped that case. **It is back,** and demands that the last voters stay |
| `test_attacks.py`, spoilt calls | 3 steps in place of 25, which was not listed | **The 25 steps are back,** and pass |
| `test_round_changes.py`, two dead leaders | The port lost the case with relays | **It is back.** It too meets 15 s and misses the old 10 s |
| `test_small_machines.py`, a successor's disk | The earlier run's checkpoint was exempt | Run. The folder exceeds its share for history by 0.8 MB, after a warning of 2 MB that the manual describes. That is weaker than before, and the test **now also holds the folder to the warning** |
| `test_restarts.py`, memory under churn | 400 steps, and means in place of the largest span | Run. The old form fails, but there is no leak: over 800 steps the count levels off by step 360. The new form allows the same growth |
| `test_snapshots.py`, `test_rival_ledgers.py` | Another base; a wait for the liar's ledger | Run. The old forms fail before they reach the fault that they test. The assertions are unchanged |
| `test_engine.py`, full memory | Three members in place of two | Run. A pair stops, which is [a known limit](bugs/pair-pauses-while-one-is-away.md). The test is weaker because the product is |
| `only-published`, `test_five_promises.py` | Work may begin before its block | Weaker by design. What is signed is still checked, and only a plan that was given up excuses a gradient |
| `test_amendments.py`, `test_roll.py`, `test_simulator.py`, `test_broken_builds.py`, `bench.py` | Set-up, and moved edits | As strict |
| `test_collectors.py` | Two tests went with the drawers. A leaver is awaited within the same 90 s. A block holds at most 16 announcements, not exactly 16 | As strict on each limit |
| `test_adversary.py`, `test_evidence.py`, `test_calls.py`, `test_ring.py`, `test_last_evaluation.py` | They follow the new rules | As strict or stricter. Later rings need up to two more signers |
| `test_absences.py`, `test_closed_ports.py`, `test_catching_up.py`, `test_comings_and_goings.py` | Expected failures pass, and laxer cases went | Stricter |
| `test_others_bytes.py` | One test went with a method that nothing called | Accepted |
| `test_fixed_hashes.py`, `test_slices.py` | New pinned bytes in 7845f15c, which was not listed | Format 7 was not released yet. The values were not derived again |
| `scripts/test-stages` | The guard against hangs is 1,200 s, not 300 s | Accepted from its description. It is no limit of the product |
| `test_earlier_runs.py`, `test_new_runs.py`, `test_verify.py` at the switch | Format 7's names, and a third member where a pair would pause | As strict. A wrong sum is computed again only by a direct call, and no longer through `verify` |
| `test_floods.py`, `test_society.py`, `test_round_changes.py` as ported | Smaller heirs | The limits that remain are the old ones. [What they lack](fault-tests-of-format-7.md) is listed, but for one test: that a false certificate counts against its signer and not its relay. `test_ledger.py` was compared by its tests' names only |

### The last changes

A third reader read these, and did not run their old forms.

| Test | Change | Verdict |
|---|---|---|
| `test_catching_up.py`, a long download | Silent sources give the first six pieces that were asked for, not the first six to arrive | The limits are unchanged. It no longer covers pieces that arrive out of order, which can waste more than two in a move |
| `test_left_out.py`, `test_join_dashboard.py` | They wait for the last loss before they stop a peer | As strict. Another test demands the exit code of a peer that is stopped sooner |
| `test_broken_builds.py`, evidence passed unseen | The broken build bans two members at their first conviction | As strict for the checker, since the ban still needs forged evidence. It no longer shows that a forger gets from a conviction to a ban |
| `test_own_work.py` | It looks for the crew without a job, now that crews take turns | As strict |
| `test_founding.py` | Two tests of exceptions from 6 bits went with that default | They follow the product. No test now pins 8 bits for `text` and `hf` by name |
| `test_rounds.py` | Tuned rounds need three rounds in a step, and the end of their schedule is no longer asserted | They follow the product. The second is weaker |
| `test_calibrate.py`, `test_stopwatch.py` | Additions | Stricter |

One more change was read only later, below. `test_large_rounds.py` demands that every member computes, and it failed once on a busy machine. A member had timed its first round at 323 ms where the others took under 75, so it only voted during a run of 1.2 s. Each batch there now sleeps for 0.1 s, and the assertions are unchanged. The pace still leaves out a member for a difference that small.

### The last readings of format 7

Somebody who made none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `test_large_rounds.py` | Each batch sleeps for 0.1 s | **Accepted, as strict.** The old test was wrong. It demanded that every member computes, but the pace rightly leaves out one of four members that seems four times slower. The assertions are unchanged, and none is about speed. The old form passed 6 of 6 times on an overloaded machine, so the sleep hides no regular failure. A peer that times its first batch badly can still lose its work for a short run |
| `scripts/test-stages` | 10 workers for real tests on 32 cores, in place of 16 | **Accepted, but it mends nothing.** No test's limit, workload or seed changed, and the three tests that had failed were mended one by one. With fewer workers, other tests that assume a speed will show more rarely. The fault tests therefore no longer get their load from the suite, but only from `tests/promises/everything.py` |

The sleep in `test_large_rounds.py` was later taken out again, which restores the old workload. A member that its first time leaves out of the crews now times another batch at once, and no longer four steps later. `test_one_slow_first_timing_keeps_a_member_out_of_the_crews_for_two_steps_at_most` fails without that. We also tried to time every short first batch twice. Members then got ready at scattered moments, and one that came back slowed a step. The second reader confirmed that the file is again as it was before the sleep, and had been wrong to blame the test alone.

### Release 0.5.0: the model card

| Test | Change | Verdict |
|---|---|---|
| `test_a_card_has_the_runs_facts_and_the_command_that_checks_them` | A member without a name has "no name given" in its cell, which was empty. The card must also explain how a crew is credited | The card's words changed on purpose, and the test demands more. A second reader agrees |

`test_large_swarms.py` no longer calls `StatusPoll.doubt_answers`, which the product never called and which is deleted. In that test's swarm it returned at once. The assertions are unchanged, and the test has a name that says what they show. A second reader agrees, and found that `test_peer.py`, `test_leaders.py` and `test_last_evaluation.py` only follow new names. `test_default_bits.py` now states a batch's time, so that founding measures none, and demands the same bits.

### A pause during which a peer rebuilds its model

The checker's `pause-says-why` failed once in a load. In a true pause at step 413, a peer rebuilt its model and so applied steps 409 to 413 again. The checker took that for training during a pause. It now counts only steps above the one at which the peer paused. `tests/promises/test_pauses.py` shows that three new steps still fail it. A second reader, who had found the cause, judged the change as strict.

### Eight bits in rounds

The default of rounds went from 2 or 4 bits to 8, and four tests follow it. Their author made these changes.

| Test | Change |
|---|---|
| `test_codec.py`, bits that are left open | A long vector gets 8 bits, where it got 4 |
| `test_founding.py`, a custom task's rounds | The `synthetic` task's rounds get 8 bits, where they got 2 |
| `test_amend_files.py`, a group's own rate at two bits | Its run file now asks for the 2 bits. The refusal that it demands is unchanged |
| `test_forecast.py`, what `init` chose | A step uploads 6 MB and the run takes 11 minutes, where they were 2 MB and 5 minutes |

Tests of rounds that name no precision now run at 8 bits. The simulator's default is still 4 bits. A second reader read all four. They follow the new default and are as strict.

## A spread run with one archive

In `test_local.py`, the test of machines that share nothing now makes one of its five peers an archive. It also demands that the other peer on that machine is none. Its earlier demands are unchanged. A second reader found it stricter than before.

## Blame, estimates and retired folders

| Test | Change |
|---|---|
| `test_odd_fields.py`, an odd commit or block | A variant of a block is now measured with the true certificate. When a step and its block had the same signers, the variant padded both, and the branch for blocks never checks the certificate. Variants of the certificate still go through `accept` |
| `test_second_certificates.py`, `test_round_changes.py`, `trainers.py` | The forgers are no plain set any more. The demands are unchanged |
| `test_restores.py`, three tests of retired folders | The original must now exit with an error, where it had to wait |

A second reader found the changes to `test_odd_fields.py` and for the list of forgers as strict as before.

## Budgets

| Test | Change | Verdict |
|---|---|---|
| `test_attacks_on_costs.py`, ballast | It reads the new store of early messages, and counts those of over 64 kB | As strict for this attack, whose blocks are far larger, says a second reader |
| `test_wire.py` | A field has a new name | As strict, says a second reader |
| `test_attacks.py` | The new attack `flicker` is left out, since it acts only without crews | No earlier case is lost, says a second reader |
| `test_floods_of_members.py`, junk mail | A relay may send a third of a home line, where it was half | Only the bound is lower. No second reader has seen it |

Two second readers found these as strict as before, and the tests of retired folders stricter.

## The other changes for release 0.6.0

Each was read by a model that had not made it.

| Test | Change | Second reading |
|---|---|---|
| `test_last_copies.py`, a source that stays | The other members have tiny disks, so that the source holds last copies | As strict |
| `test_each_file_damaged.py` | It follows the advice to run `--repair` once for an unreadable sector | Weaker only by that intended step |
| `test_shelf.py`, the limit | The trim to a lower limit first has the owner's permission | As strict |
| `test_attacks_on_costs.py`, `test_wire.py`, `test_attacks.py` | They follow the new store of early messages, a new name and a new attack | As strict |
| `test_hf_recipes.py`, `test_hf_exports.py` | They follow the new checks of templates and exports | One was weaker, and was tightened again |
| `test_successor_chains.py`, a folder that lacks steps | It asks for a step that the folder cannot reach, since a held one is now allowed | As strict |
| `test_script_loop.py`, and scripts without a loop | Remarks became refusals, and loopless scripts set `without_loop` | Stricter, or unchanged |
| `test_float64_like_pytorch.py`, `exact/test_founding.py` | Custom tasks are not widened unasked | As strict |
| `parity/` | Spectral norm was removed, since `init` refuses it | Weaker, since stored runs still train it. It was restored |
| `test_amend_races.py` | One test ends where it paused, and one withdraws before its second pause | The same races and demands |
| `test_new_runs.py`, an archive that is behind | It failed by chance, and now reads the last step from the ledger in place of the log | As strict |
| `promises/checker/archives.py`, `one-weight` | Rounds are divided by the crews that are there | Weaker, since it trusted the product's divisor. It was replaced by a check that derives it |
| `protocol/bench.py` | Benches begin at revision 2, with the run id of revision 1, so that seeded tests keep their draws | As strict. The test of quick uplinks passes only for some draws, also in 0.5.0 |
| `test_floods_of_members.py`, junk mail | The bound fell from half of a line to a third | Stricter |
| `test_addresses.py` | A public name at 127.0.1.1 is on the internet, and a local name keeps the old answer | As strict |
| `test_invited.py`, an expected failure | Replaced by a test of `invite` in `test_sign_up.py`, since no line is printed until the race is decided | Narrower, since no sign-up takes the last place in it |

## Hostile leaders, and builds that were no longer caught

These were read by a model that had not changed them.

| Test | Change | Second reading |
|---|---|---|
| `test_nights.py`, voters relieved in a minute | The expected failure moved from one death in 3 s to one a second | The four passing cases are unchanged, but the limit is not lifted. Begun at six moments 2 s apart, 3 s lost the quorum in four, 1 s in all, and 7 s in none. No test now shows the loss at 3 s |
| `test_round_changes.py`, two dead leaders | They pause just after a tick | As strict: both limits stand, and the next tick is farthest then |
| The simulator's dials, for `test_old_disks.py` | Every answered dial is noted, also before `backs_off` is set | Sound, since the real dialer notes them all. The test is unchanged, though its member now dials sooner |
| `test_route_gaps.py` | Two marks of expected failure were removed | Stricter |
| `test_chosen_seeds.py` | Its batches became quick, so that its first try makes a step | It left out a seed that comes from trials. The rule holds there too, and the test now has both cases |

These three no longer reached their faults, and were replaced. The next section has their second reading.

| Test | Why it missed | Change |
|---|---|---|
| `test_simulator.py`, the build without locks | Late votes also go to the next leader, which most likely decided the same block after each `ambush` | `test_locks.py` provokes the fork at every seed, and runs the sound build through the same faults |
| `test_invariants.py`, two crews | `extras.seat` forms the crews anew, which undid the doubling | It doubles the result of `extras.seat` |
| `test_broken_builds.py`, unused batches | Helpers repeat a liar's job, so no batch was left unused | Every sixteenth try also fails. That edit alone broke no promise, in one run |

## The other tests that changed with revision 2

A model that had made none of these changes read every test that was changed or removed since 1f7bb526, but for those above. It ran only the ones that it restored or added. [The reading of revision 2](reading-revision-2.md#changed-tests) has four earlier verdicts.

| Test | Change | Second reading |
|---|---|---|
| `protocol/test_attacks.py`, the last moment | 85% of the calm rate in place of 90%, and no longer an expected failure | **Was weaker, now mended.** The limit is right: with the attackers benched the swarm reaches 86%. But they wait for a closing, which helpers forestall, so they are merely silent. Attackers who sign just before their helpers keep it at 75% without a miss. That is now a strict expected failure of [an open bug](bugs/attackers-slow-the-swarm.md) |
| `test_slow_lines.py`, members that the quorum has not waited for | After one seed failed: a third of the mean step for crews and a half for others, in place of a third of that step for all | **Was weaker, now mended.** The first form still fails, and is back as a strict expected failure of [an open bug](bugs/missed-slices-wait-behind-the-next-step.md) |
| `lab/test_attacks.py`, a shuffled ring | 8 steps in place of 25, since misses wear off | **Was weaker, now mended.** It runs 25 steps again, and judges every miss of the run |
| `test_calls.py`, the order of tallies and a seed's price | Quick batches, so that the first try makes a step | **Was narrower, now mended.** Both also have their slow batches again, whose seed comes from trials |
| `test_late_shares.py` | Every step must be full, and no bench is demanded | Stricter on steps. `test_late_jobs.py` demands the bench, among 8 members. The old form does not hold at revision 1, and did not in 1f7bb526 |
| `test_late_jobs.py`, one silent member | Three helpers in place of two | Looser, and rightly: signers from several crews must now be t + 1 |
| `test_steering.py` | The old tests run at revision 1. The expected failure among 1,000 became a count of widths | The limits are the same. The count leaves out vetoes, which is sound only while helpers defeat each one. That is tested among 8 and 20 |
| `test_adversary.py`, `test_steps.py`, `test_training.py`, the rest of `test_calls.py` | Old claims are kept for revision 1, or follow helpers and breaks without a miss | As strict, with `test_helpers.py`, `test_filling.py` and `test_turnover.py` |
| `test_leaders.py`, `test_working_ahead.py`, `test_simulated_runs.py`, `test_second_certificates.py` | Helpers or a forwarded certificate are kept out, so that the old trigger still comes | The assertions and limits are the same |
| `test_faulty_machines.py`, `test_evidence.py`, `test_inheritance.py`, the liars in `lab/test_attacks.py`, the pause in `test_rule_gaps.py` | They follow the ladder of convictions | As strict or stricter. A faulty machine is still never banned, and a patient liar now is |
| `test_debts.py`, a liar with room | 8 members in place of 3, and a second test with 21 | Right, since three members allow for no liar. No test shows the loss that more liars can still cause |
| `test_shelf.py`, `test_marks.py`, `test_earlier_runs.py`, `test_snapshots.py`, `test_giving_up.py`, `test_engine.py`, `test_agreed_changes.py`, `test_script_source.py` | Expected failures pass, and more is demanded | Stricter |
| `test_script_loop.py`, `test_spectral_norm.py`, `test_short_steps.py` | Refusals became tests of the run itself. Short steps are forced by large batches | As strict. One limit fell from 5% to 1% |
| `test_locks.py`, in place of the build without locks | The fork is constructed | Stricter, since every seed must show it. But random schedules of `ambush` no longer test the locks |
| `test_invariants.py`, `test_broken_builds.py` | Other places are broken, and one build also fails tries | The same complaints are demanded |
| `test_estimates.py` | One more estimate is exempt from the witnesses | Sound, since a witnessed estimate caps each of its samples |
| `lab/test_rules.py`, a plot | Two distinct losses in place of four, and a ban | Right, since the liar's job is repeated |
| `test_seats.py`, `test_entries.py`, `test_others_bytes.py`, `test_own_work.py`, the benches, `cli/conftest.py` and its users | Set-ups and waits | As strict |
| `test_roll.py`, a leader that ignores the leavers | The limit of 12 s became 6 s after the next tick is due, at four phases of the ticks | The round has always ended only with that tick, up to 10 s later, and the handover takes 3 s more. The old test passed by its phase: in 0.5.0 it had 9 s to spare |

## A second reading of three late changes

| Test | Verdict |
|---|---|
| `test_roll.py`, a leader that ignores the leavers | **Weaker** in its original case, which now takes 12.95 s where the last release took 4.4 s (without waiting for that tick, though it took 12.4 s at another moment), so the limit of 12 s is back beside the new one, there as a [strict expected failure](bugs/slower-to-react.md). |
| `test_late_jobs.py`, one silent member (584af986) | Looser for a good reason, since a certificate across crews now needs five signers here, so the three who are left ask two more and one spare, and the time limit is unchanged. |
| `test_shelf.py`, borrowed files after a crash (0b5a1e93) | As strict, since the assertions are the same and the second shelf now starts after the first has left its files, as it would after a real crash. |
