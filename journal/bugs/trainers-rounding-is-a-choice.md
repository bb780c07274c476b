# Attackers can choose among rounding errors

**Found by** `journal/crews_steering.py`.

**Cause.** A gradient that is left out passes its batches to other trainers, who round them afresh. So a hostile trainer or leader could leave out each one whose rounding error leaned the wrong way.
At 20 peers that shifted each of 1,600 steps by 0.018 ± 0.003 deviations of one batch, against 0.004 for all tactics where everybody trains. Adding up only the errors that were left out has less noise, and gave 0.009 to the trainers and 0.006 to the leaders.

| Option | Result |
|---|---|
| Leaders whose steps lack many gradients lead last (17268629) | 0.016 ± 0.003. It misses the larger part, and the allies' withholding raises every leader's allowance |
| The batches return together, with the old key | Not built. It would pass this benchmark, whose gradients stand still, but a real gradient that has moved by one level has a new error |
| Two more bits for inputs | Not built. A quarter of the shift, for half as many bytes again in each input |
| The gradient itself stays due | Not built. A later line would need the old parameters |
| **Both trainers and leaders run out of turns** (0a0c8730) | **-0.001 ± 0.002** |

**Fix.** The ledger counts each unused gradient against its trainer and its leader, with the allowance of all other forfeits. Each role's choices raise the other's allowance by only 30% of themselves, so together they die out.
By quarters of that run, the errors that were left out came to 0.0068, 0.0008, 0.0021 and 0.0006. A trainer is first taken out of the lines like a silent checker, with the same notice, so no leader gains a choice of lines.

At first that needed one of the f places for the silent. An independent attack filled those by naming honest members, and withheld 60 gradients in 400 steps among 14 peers, against 18. So the f worst now need no place, and it withholds 12.

Simulated `home-attacked` made 20.5 and 18.0 batches a second with the first rule, and 19.6 and 18.5 without, in 60 steps of two seeds.

**Leaders could spend theirs on one honest member** (Z22): eight omissions cut its turns to a third. From revision 2 the ledger keeps who has left each trainer out, and does not count the f leaders who did so most often. A trainer has two misses to spare in place of three, since without that the test's trainer left out 17 gradients, against a limit of 16.

**That let a trainer withhold without end** under the same f leaders, who were charged for it. If each hostile trainer picked other leaders, the leaders' allowance rose too. The ledger cannot tell this from f leaders who pick on one trainer. So it now keeps such a pair apart: a leader that has twice left out one of a step's trainers does not lead its first rounds, as long as 3f others can.
Three of 20 simulated peers withheld each gradient under three leaders each, with one seed:

| Rules | Gradients in each quarter of 1,000 steps | Steps that they led first |
|---|---|---|
| Before | 31, 28, 21, 21 | 159 |
| The pair is kept apart | 14, 4, 0, 0 | 151 |

The cost is that hostile trainers can keep honest leaders from some steps, which can raise the hostile share of those turns up to a third. Where fewer than 3f others could lead, nobody is kept apart.
An earlier trial had the trainer step aside instead. It worked as well, but gave leaders a say in who trains, and so in the lines. To charge the trainer after a step's worth under one leader was weighed and dropped: in this attack the counts halve about as soon.

**More bits** (Z10). Where few train in single steps, inputs now default to 8 bits in every task, at nearly twice the bytes for the larger built-in ones. These are the errors that 3 of 20 peers left out, in deviations of one batch, from one run each:

| After steps | 200 | 400 | 600 | Gradients left out |
|---|---|---|---|---|
| Revision 1, 4 bits | 1.84 | 2.32 | 2.65 | 90 |
| Revision 2, 8 bits | 0.11 | 0.14 | 0.14 | 85 |

**In format 6 this remained.** Attackers may still fail twice as often as honest members do. Each also has three gradients and a step's worth to spare, which in a swarm of 1,000 lasts its leaders some 3,000 steps. By our sum those gain 0.004 meanwhile at 4 bits. Built-in local rounds still have 2 or 4.
Each trainer can also withhold twice under each of f leaders before it is charged, anew whenever the counts halve. In a large swarm those 2f² choices do not run out, so they are the 15% of its turns that such leaders lead.
`test_a_gradient_that_is_left_out_comes_back_with_its_rounding_error` was a strict expected failure, and went with that format.

**Measured in format 6.** In 500 steps a leader left out 58 gradients before the fix and 6 after it, and a trainer with a shrunk batch 160 and 13. Those tests went with that format.

**At revision 1,** format 7 narrows this, but does not end it. A crew's member can veto its update, and the batches are rounded afresh when they return. Each veto is a miss, so the bench leaves an attacker about one in 128 steps.
Three of 20 attackers then shifted a step by 0.0001 ± 0.0002 at 8 bits. With the bench switched off it was 0.004, and the total grew steadily. At 4 bits one attacker among eight gained 0.12 for each veto.
Misses were also forgiven every 12 hours, which gave an attacker a choice in every twelfth step of an hour. That rule is deleted. A slowdown of everybody [no longer fills the bench](slow-swarm-benches-the-honest.md) either. It is still weaker if many honest members miss by turns, or if few are awake.
With the bench and 4 bits, 512 steps gave 5 vetoes among 8 peers and 12 among 20. The shifts were -0.005 ± 0.003 and 0.008 ± 0.005, so ordinary rounding noise hides whether the bound of 0.001 holds there. By 0.12 for each veto it is about at that bound.
We thought that the choice itself could not be removed. A result counts only once its crew has signed the rounded bytes, so the last signer knows their error and can stay silent. A seed that is drawn after a first certificate only moves that veto to a second one. The batches cannot keep their error when they return, since they meet other parameters. So only the price of a veto and the number of bits are left.
`test_the_bench_leaves_an_attacker_about_one_choice_of_rounding_in_128_steps` and `test_without_the_bench_coarse_rounding_errors_can_be_chosen` in `tests/lab/test_steering.py` show both sides.

## In rounds

Rounds defaulted to 2 bits, or to 4 when Muon trained from scratch. Nobody had measured steering there, and both were over the bound.

**The measure.** The shift of the whole sum is mostly the noise of errors that nobody chose. So `lab/steering.py` also adds up how much farther each plan leaned than the plan without a veto would have. The table has that figure, in deviations of one round for a step.
The `synthetic` task ran rounds of four steps on pure noise, with the bench on. 15% of the peers vetoed at their best 3% of chances, or at 5% among 40 peers and 10% among 100. Two figures in a cell are two seeds.

| Peers, and steps | Rounds in a step | Vetoes | 2 bits | 4 bits | 6 bits | 8 bits |
|---|--:|---|---|---|---|---|
| 8, 1,024 | 4 | 9 | 0.0017 ± 0.0007 | 0.0011 ± 0.0003 | 0.0002 | 0.00004 |
| 20, 1,024 | 5 | 23 to 27 | 0.0051 ± 0.0008 | 0.0043 ± 0.0008 | 0.0011 ± 0.0001 | 0.0003, 0.0004 |
| 40, 768 | 6 | 24, 12 | | | | 0.0002, 0.0002 |
| 100, 384 | 12 | 55, 53 | | | | **0.0010, 0.0011** ± 0.0003 |

We had expected 2 bits to be four times as bad as 4. Their levels are fitted to the values, and they were hardly worse.
A first set of runs let the rate fall to its end. Later rounds were then shorter, so the attackers seldom saw a chance as good as their early ones, and 100 peers seemed to give 0.0004. The rate is now constant.

**Fix.** Every run now defaults to 8 bits, and a migration raises a stored run to 8. `tests/cli/test_default_bits.py` pins that for `text` and `hf`, and its eight cases of rounds failed before.

| Option | Result |
|---|---|
| 6 bits | They save a quarter of the bytes, but are at the bound among 20 peers |
| 4 bits where the run has no room for a liar | Not built. Such a run can invite more members later, and no amendment changes its bits |
| **8 bits for all** | It deletes three special cases. The modelled worth at 1.3B on 20 Mbit/s falls by about a sixth, from 1.8 to 1.5 among 16 members. The [calm race](../worth.md#the-races-with-crews) gave 1.49, and a longer one at 4 bits had given 1.48 |

**This remained.** The bench allows f attackers f vetoes in 128 steps, while a step has only one round for each crew, so its rounding error shrinks slowly. Among 100 members the shift is at the bound, and 8 bits are the most that the codec has.
A count with the real codec, one veto in a step at most and normal noise gives 0.0007 among 100 members, 0.0015 among 400 and 0.003 among 1,000. Several vetoes in a step would gain more.
To forgive misses more slowly would not be enough. Each attacker begins with two misses to spare, and a run of rounds has only some hundreds of steps. Slices of more than 8 bits would help, and were not built. Single steps were simulated only up to 20 peers.

**Triggers in rounds.** The outer SGD moves each weight in proportion to its shift, so the liars aim straight down the trigger's slope. Lies that filled the projection's room only ruined the model. With 3% of that room, unchecked lies raised the trigger to 1.0 and left a loss of 2.16, against 2.18 in a calm run.
With the default checks, five tactics left it between 0.000009 and 0.000011, against 0.000010 in a calm run. None of their lies counted.

```sh
python benchmarks/steering.py --peers 20 --steps 1024 --local-steps 4 --bits 4    # the line "chosen"
python benchmarks/planting.py TEXT peers=20,steps=30,width=32,at=10,local_steps=8,room=0.03,tactic=calm/burst/turns/bias/slice/veto
```

## Revision 2

**Fix.** The argument supposed that a step goes on without the vetoed job. Neighbours now [repeat it](../late-jobs.md), so a veto changes no byte. Attackers can still change the number of crews, which the ledger rations. By a count with the real codec that leaves 0.0003 to 0.0009 from 8 to 1,000 members, in single steps and in rounds.

**Tests.** `test_no_veto_changes_a_step_even_without_the_bench_and_at_four_bits`, `test_choices_among_widths_stay_within_the_bound_only_by_their_ration` and `test_choices_of_rounding_in_the_rounds_of_a_large_swarm_stay_within_the_bound`.
