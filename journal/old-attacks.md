# Old attacks on the new rules

Format 7 replaces tiles, lines, the coin, juries, beats and layouts. The attacks that broke them are ideas that can be tried again, so this page groups them by idea. It links the typical bugs of each group, not all of them. Most were sorted by their titles and first lines.

Rules are in `src/swarmgrad/protocol/rules/`, and tests in `tests/protocol/`. [ring-rules.md](ring-rules.md#a-review-by-an-adversary) has the results. The idea of seating the dead still worked through applications, and that of benching the honest worked in two ways. All three are fixed.

## Making a lie count

| Scenario | Bugs | Rule | Test |
|---|---|---|---|
| Allies are all of those who check one result | [1](bugs/allies-attest-wrong-tiles.md), [2](bugs/late-lines-let-lies-count.md), [3](bugs/committees-in-long-runs.md), [4](bugs/backdoor-in-single-steps.md) | `odds.py`: each ring pays from one budget | `test_the_hostile_are_enough_in_fewer_of_all_rings_than_the_allowance` |
| Departures or bans shorten the line of checkers | [1](bugs/departed-allies-confirm.md), [2](bugs/bans-shorten-late-lines.md) | `ring.py`: places and f never change | `test_allies_are_not_enough_in_their_ring_after_one_has_left_and_lowered_the_bound`, `test_a_ring_that_the_honest_have_left_certifies_nothing_and_draws_no_seed` |
| Leaders choose, foresee or spoil a draw | [1](bugs/leaders-choose-the-draw.md), [2](bugs/early-interludes-choose-draws.md), [3](bugs/audits-can-be-foreseen.md), [4](bugs/equal-dealings-kill-the-coin.md), [5](bugs/silent-draws-stall-a-step.md) | `calls.py`: the pool is fixed first, and a failed call pays | `test_a_drawer_has_only_one_real_signature_to_offer`, `test_a_drawer_cannot_come_back_to_a_seed_that_it_has_withheld`, `test_steps_go_on_in_large_crews_until_the_first_seed_is_drawn` |
| A decoy or a false plan hides a lie from its checkers | [1](bugs/decoy-late-header.md), [2](bugs/false-plan-hid-a-lie.md), [3](bugs/copied-signature.md), [4](bugs/ignored-liar-hid-its-tiles.md) | `tries.py`: the plan follows from certificates | `test_a_late_certificate_does_not_change_the_plan`, `test_no_field_can_be_changed_without_its_signers` |
| Attackers supply most of a step | [1](bugs/hostile-majority-of-inputs.md), [2](bugs/voteless-are-most-of-a-step.md), [3](bugs/hostile-trainers-are-most-of-a-step.md), [4](bugs/newcomers-crowd-out-voters.md) | `workers.py`: only the census trains, and each update is certified | `test_early_newcomers_neither_vote_nor_train_while_they_may_all_be_hostile`, `test_a_flood_of_sign_ups_gets_no_vote_and_no_crew_beyond_the_hostile_share` |
| A lie hides in rounding, or in a task that is not exact | [1](bugs/backdoor-within-tolerance.md), [2](bugs/lies-in-inexact-rounds.md), [3](bugs/room-for-rounding-hides-liars.md), [4](bugs/acquitted-liars-veto-steps.md) | Roots must be equal | `test_a_task_that_is_not_exact_stops_the_steps_with_its_cause_and_bans_nobody`, `test_a_machine_that_differs_in_the_last_digit_of_one_value_gets_no_say_in_a_step` |

## Harming the honest

| Scenario | Bugs | Rule | Test |
|---|---|---|---|
| False or late accusations | [1](bugs/backdated-accusation.md), [2](bugs/true-accusation-expires.md), [3](bugs/false-debt-suspends-owners.md), [4](bugs/refutation-resets-a-case.md), [5](bugs/exhibit-refused-to-jurors.md) | `evidence.py`: nobody accuses | `test_only_a_wrong_share_from_a_try_within_the_notice_bans`, `test_shares_that_are_held_back_across_a_notice_are_one_offence` |
| A faulty machine is taken for a liar | [1](bugs/both-passes-err-alike.md), [2](bugs/marked-without-its-case.md), [3](bugs/flaky-machine-signs.md) | `evidence.py`: a notice comes first | `test_a_chip_with_a_lasting_fault_ends_on_notice_for_good_and_is_never_banned` |
| A few words or leaders bench the honest | [1](bugs/few-words-make-a-member-slow.md), [2](bugs/late-checkers-bench-the-honest.md), [3](bugs/early-plan-lapses-the-honest.md), [4](bugs/line-passes-over-a-trainer.md) | `closing.py`, `tries.py`, `leaders.py` | `test_most_of_a_crew_cannot_veto_its_job_for_nothing`, `test_allies_that_lead_in_a_row_cannot_keep_the_honest_on_the_bench`, `test_entries_cannot_spin_the_leaders_order` |
| The honest sign for a block that never commits | [1](bugs/running-ahead.md) | A try opens only with a committed block | `test_nothing_is_computed_for_a_try_whose_block_is_not_committed` |
| Bytes come under a false name or size | [1](bugs/blob-under-false-name.md), [2](bugs/one-blob-two-sizes.md) | An input must open under its root | **Still to be tested.** The simulator has no real Merkle paths |

## Steering, and losing batches

| Scenario | Bugs | Rule | Test |
|---|---|---|---|
| Unwelcome work is withheld, or its debt is shed | [1](bugs/steering-by-choice.md), [2](bugs/leavers-shed-debts.md), [3](bugs/redraw-forgives-debts.md) | `queue.py`: batches return, and the divisor is fixed | `test_vetoes_of_unwelcome_batches_never_add_up_to_the_pull_of_one_step` |
| Faults make batches count twice, in part or never | [1](bugs/batches-count-unevenly.md), [2](bugs/short-rounds-count-twice.md), [3](bugs/outage-costs-the-last-batches.md) | `queue.py` | `test_a_run_ends_when_its_data_is_used_however_few_take_part`, `test_an_outage_of_the_data_loses_no_batch_and_does_not_grow_the_state` |
| Attackers choose among rounding errors | [1](bugs/trainers-rounding-is-a-choice.md) | The job seeds the rounding | **Still to be tested.** It needs real gradients |

## Stopping the steps

| Scenario | Bugs | Rule | Test |
|---|---|---|---|
| Vetoes, silence and last-moment answers | [1](bugs/vetoes-abused.md), [2](bugs/withheld-batches-veto-steps.md), [3](bugs/odd-words-spoil-vetoes.md), [4](bugs/attackers-slow-the-swarm.md), [5](bugs/new-leaders-ask-the-same-refusers.md) | `workers.py`, `dealing.py`: the bench, and slack that doubles | `test_an_attacked_swarm_keeps_half_of_its_calm_rate` |
| Half of the receivers are served | [1](bugs/half-served-columns.md), [2](bugs/hostile-relays-rest-owners.md), [3](bugs/attestations-through-the-owner.md) | Any holder offers, and any signers who are enough certify | `test_attacks_on_the_exchange_cost_time_but_no_step` |
| A trial holds up the step | [1](bugs/step-waited-for-a-case.md), [2](bugs/silent-elders-hung-every-case.md), [3](bugs/no-trials-while-elders-sleep.md) | `dealing.py`: a trial is one more job of a try | `test_a_liar_that_prevents_its_crews_certificate_is_convicted_by_a_trial` |
| Changes of seats end the exchange again and again | [1](bugs/endless-handover.md), [2](bugs/feigned-notices-stop-steps.md), [3](bugs/seat-swapping-stops-steps.md), [4](bugs/hurried-beats-starve-steps.md), [5](bugs/leavers-restart-a-slow-exchange.md) | `seats.py`: seats do not touch the try | `test_a_block_fixes_the_voters_of_the_block_after_next_and_the_try_goes_on`, `test_no_mix_of_attacks_and_sleep_stops_the_steps_for_good` |
| Sleep and churn | [1](bugs/sleepers-stop-slow-steps.md), [2](bugs/turnover-slows-steps.md), [3](bugs/quick-turnover-loses-the-quorum.md), [4](bugs/pause-keeps-dead-seats.md) | `clock.py`: the ledger ticks by itself | `test_steps_keep_a_third_of_their_rate_under_attack_while_two_percent_come_or_go_each_minute`, `test_steps_go_on_when_a_quarter_vanishes_at_once` |
| Each leader or tick begins the wait anew | [1](bugs/each-leader-waits-anew.md), [2](bugs/beats-renew-the-wait.md), [3](bugs/beats-put-off-a-redraw.md) | A deadline runs from the block that began its phase | `test_no_leader_and_no_tick_begins_the_wait_for_a_step_anew` |
| Padded, odd or countless entries | [1](bugs/padded-statements.md), [2](bugs/many-roots-freeze-leaders.md), [3](bugs/others-bytes-end-the-peer.md), [4](bugs/presence-spoils-a-tick.md) | `tallies.py`, `ledger.py` | `test_a_member_cannot_fill_the_state_with_results`, `test_whatever_is_signed_and_accepted_leaves_a_ledger_that_goes_on` |
| Floods of messages | [1](bugs/flood-prolongs-a-long-step.md), [2](bugs/four-flooders-are-never-busy.md), [3](bugs/redialling-escapes-the-ration.md) | The peer's rations | **Still to be tested.** It needs real peers |

## Seats and saved steps

| Scenario | Bugs | Rule | Test |
|---|---|---|---|
| A liar gets a seat among too few | [1](bugs/returning-liar-is-the-only-voter.md), [2](bugs/late-invitations-keep-no-seats.md) | `seats.py`: the census | `test_a_liar_that_leaves_and_returns_gets_no_seat_among_too_few`, `test_invitations_that_came_after_the_last_arrival_keep_the_floor` |
| Seats go to the dead | [1](bugs/withheld-presence-seats-the-dead.md), [2](bugs/last-arrival-seats-the-dead.md), [3](bugs/abandoned-applications.md), [4](bugs/handover-to-a-dead-voter.md) | `clock.py`: a signature counts from when it was made | `test_an_old_presence_does_not_keep_a_sleeper_seated`, `test_applications_that_a_leader_has_held_back_seat_nobody_who_has_died` |
| Leavers take the quorum with them | [1](bugs/leavers-take-the-quorum.md), [2](bugs/leavers-miss-the-silent.md), [3](bugs/killed-leavers-take-the-quorum.md), [4](bugs/seventh-member-freezes-the-seats.md) | `seats.py`, and the model `seats.pml` | `test_leavers_do_not_hand_their_seats_to_members_that_have_just_died`, `test_leavers_vote_until_their_seats_are_gone_so_the_rest_go_on` |
| The only holder of a step goes or crashes | [1](bugs/heir-without-the-last-step.md), [2](bugs/last-voter-leaves-its-successor.md), [3](bugs/crash-loses-a-tiles-inputs.md) | `steps.py`, and the model `stored.pml` | `test_signers_that_have_lost_their_seats_do_not_vouch_for_a_step`, `test_all_restart_at_once_and_lose_no_step` |
| A disk is lost, or a voter reboots, while seats change | [1](bugs/handover-to-a-lost-disk.md), [2](bugs/reboot-during-a-handover.md), [3](bugs/leavers-strand-a-lost-disk.md) | A lost disk votes only after a block has its new announcement | `test_a_voter_may_lose_its_disk_or_all_may_reboot_at_any_block_of_a_handover` |
| Liars of different times prove a false state | [1](bugs/past-liars-add-up.md), [2](bugs/three-liars-prove-a-base.md), [3](bugs/one-key-forges-a-snapshot.md) | `snapshots.py`, on the proofs of format 6 | **Still to be tested.** Only format 6 tests this |
