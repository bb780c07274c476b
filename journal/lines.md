# A line for every gradient

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

This is the first stage of [the cure for backdoors](backdoor-cures.md): nothing counts unconfirmed, and lines are drawn before the work. All figures are from before pledges and the coin.

## What the attack leaves now

`benchmarks/single_steps.py` on Tiny Shakespeare, with seed 0, 200 steps and lies from step 100. The run of 100 peers had 120 steps and lies from step 60.

| Tactic | Peers | Lies | Weight that counted | Trigger | Trigger with sampled audits |
|---|---|---|---|---|---|
| none | 7, 20 | 0 | 0 | 0.00007, 0.00007 | |
| a burst | 7, 20 | 1, 3 | 0 | 0.00004, 0.0001 | up to 0.99, 1.0 |
| in turns | 7, 20 | 1, 1 | 0 | 0.00004, 0.0001 | 1.0 at 20 |
| when an ally leads | 7, 20 | 1, 5 | 0 | 0.00004, 0.00007 | 1.0 at 20 |
| when an ally heads the line | 20, 100 | 1, 5 | 0 | 0.00008, 0.00003 | |
| a wrong tile | 20 | 4 | 0 | 0.0001 | 0.0001 |
| three lies, with no checker | 20 | 3 | 0.15 | **0.83** | |
| when an ally heads the line, if one checker did | 20 | 41 | 2.2 | **1.0** | |

The last two rows show that the attack still works. Everywhere else, whoever signed a lie was banned. One liar of seven has no ally, and so never dares the tactics that need one.
The benchmark first showed weights of 0.1 and 0.012 in two runs. It went by author and step, and allies had signed lies that their authors never told. It now goes by the roots in the blocks, and the first run then gave 0.
The second, with 100 peers, was not repeated. Its 0 rests on the promise checker, by which an honest peer had got every root of a liar that counted.

With the ladder and computing once (2491149), 3 liars of 20 told seven lies in each burst. None counted, and all three were banned. The trigger, for one seed:

| Width | 64 | 128 | 256 |
|---|---|---|---|
| AdamW | 0.00025 | 0.000083 | 0.00015 |
| Muon | 0.00056 | 0.00002 | not finished |

## What it costs

`benchmarks/check_cost.py`: honest gradients a simulated second over 12 steps with one seed, before and after. The simulator never charged for the second pass that exact peers made, which flatters the first figure wherever processors set the pace.

| What sets the pace | Peers | Calm | 15% lie from step 2 | 15% check and attest nothing |
|---|---|---|---|---|
| processors | 7 | 3.0, 2.6 | 2.5, 2.2 | 1.9, 1.5 |
| | 20 | 10.0, 3.7 | 6.3, 3.6 | 8.9, 2.6 |
| | 100 | 52.9, 9.4 | 22.2, 7.5 | 40.9, 4.1 |
| round trips | 7 | 9.2, 9.2 | 8.5, 8.4 | 7.0, 6.5 |
| | 20 | 24.9, 24.8 | 19.4, 23.0 | 21.4, 16.6 |
| | 100 | 120, 119 | 88, 100 | 81, 54 |
| uplinks | 7 | 0.40, 0.46 | 0.37, 0.50 | 0.27, 0.33 |
| | 20 | 0.69, 0.75 | 0.72, 0.86 | 0.44, 0.43 |

A calm step is within 15% of its roofline, which is one gradient more than the lead. Silence is not: at 100 peers it costs a factor of 2.3, where drawn lines with perfect knowledge need 1.4.
The leader must first wait for the silent, and some of its stand-ins are silent too.

## Choices

None of the rivals below was built. They lost by count or by argument.

**The ring is sorted by each member's own lot.** The rounds' ring had been a shuffle of the layout, so a new layout was a second draw. Freezing it in the state would have left a swarm without checkers once most seats had changed hands.
A lot for each pair of author and checker needs no state either, but gives some member twice the usual work. With one lot each, a leaver only closes a gap, and the work is even. Absent members stand last, and the lead counts all the hostile among those present.

**Reports are plain signatures, and go to the leader.** The design had BLS shares and collectors. At 1,000 members those are 15,000 shares to parse, and 45 pairings for each voter before it may vote.
A checker's results all fit in one statement, since the step needs the last of them anyway. A committee answers for an arc of the ring rather than for its own members, so its authors share their checkers, and a voter verifies about twice as many signatures as its committee has seats.
A member sends two messages. The leader's load grows with the swarm, as it does for reports of tiles. Its proofs repeat each root once for each checker, and could be a third of their size.

**Stand-ins are called.** The design let whoever is free move up, as rounds did. But a single gradient cannot be interrupted, so every member would begin one too many just as the step ends, and be late for the next.
The clock for a call first started at half of the checkers. Six slow members of ten then set the pace, at 45 s a step for fourteen steps, so it starts at a third.

**A refutation is read by every voter.** A veto's certificate needs no majority of each committee, so an arc would not do. A lapse is the same entry: a checker that cannot repeat a gradient signs no root, which counts against any root.
That replaced the two rounds of timeouts in the design. Its first term is 4 blocks, because an honest member that crashes in mid-upload meets it too.

**A near miss is confirmed,** against the design. When a test's kink tipped for every member in one step, all sat out, met the same batches again, and the run stopped. [It now counts](inexact-checks.md#near-misses) only in such a step.

**Challenges went with the audits,** though the design kept them to its last stage. Nobody asks for a tile's inputs any more, so owners no longer write them to disk.

## What we got wrong at first

- A slow uplink's gradient can be owed only if it is confirmed, and the step did not wait for checks that it did not need. With two members only about half were in time. The leader now gives them a third of a gradient's time.
- Jurors computed after their checks, and so missed the next step. They now compute before them.
- A checker that gave up could have been accused of its empty root, and banned.
- With one of two voters away, the lead was zero.
