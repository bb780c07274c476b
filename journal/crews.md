# Few trainers with several batches each, and spare checkers

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

Full lines of attesters had cut `home-attacked` from about 8 gradients a second to 2.2. [That race](tile-checks.md) chose the remedy: one member of each line trains for all of it.
All figures here are simulated, with one seed unless more are named.

## What it gains

| `benchmarks/wide_area.py simulate`, batches a second | All train | Few train |
|---|---|---|
| `home-attacked`, still with tiles (e16f1825) | 2.2, from that race | 6.1 |
| The same without owners, with spares (20 steps) | | 15.2, p99 10.4 s |
| Later, with ample calls among other changes (30 steps) | | 19.5, p99 5.1 s |
| The same on d7b722ff, with 60 steps of three other seeds | | 19.4, 18.6, 20.8; p99 5.7, 7.2, 5.6 s |
| `home`, 16 peers | 3.5 | 6.8 |
| The same with gradients of 10 s | 0.46 | 0.41 |
| The same with 10,000 floats | 13.7 | 13.2 |

We had guessed that few could train in every small swarm. But the exchange then no longer runs beside the checks, which cost a tenth where processors set the pace.

**The loss.** `benchmarks/precision.py --peers 99 --bits 444 444x11`, at width 64 with 200 steps of the same batches, ended this far above fp32 for three seeds. It rounds through tiles and carries no error.

| 99 trainers | 9 trainers of 11 batches |
|---|---|
| 0.19%, 0.41%, 0.19% | 0.40%, 0.40%, 0.29% |

Against PyTorch on the same batches, six simulated peers ended 0.5 to 2.9% of their way apart, on three problems of `tests/parity`. Half of the batches gave 3.6 to 74%. Six real peers ended 1.1% apart.
On an overloaded machine they ended 5.7% apart, with batches that had shrunk while PyTorch's had not. So the test is simulated.

**Backdoors.** `benchmarks/single_steps.py` with `few_train=true`, at 20 peers unless noted:

| Tactic | Lies | Weight that counted | Trigger |
|---|---|---|---|
| none | 0 | 0 | 0.00008 |
| a burst, in turns, when an ally leads | 5, 2, 4 | 0 | 0.0002, 0.00002, 0.00004 |
| when an ally heads the line; at 60 peers | 1; 3 | 0 | 0.00006; 0.0001 |
| the same if one checker did | 7 | 1.4 | **1.0** |

## Choices

**The ledger sizes each step.** Batches that were joined at founding, as a round's are, would make the step of a shrunken swarm larger than its members' batches. So a draw ends with one number for each batch.
All trainers take equally many, since one more would hold up the step. That rounds the step down: 99 batches among 100 members, 15 among 16, and 6 among 7. Under six members all train.

**A trainer sends the mean,** and the radius counts its noise as one batch's. So rates, running statistics and the published radius keep their scale.

**Founding chooses between few and all, by its forecast.** Leaders could vote, as on pledges. But they time only the way that is in use, and cannot tell bytes from round trips in it. To try the other way costs steps of 29 s.
So an organizer who guessed wrongly needs `init --from`. Few in place of all loses the overlap and late lines, and all in place of few up to nine times.

**Unused batches pass to the next trainers,** four steps later. At first they waited for their member, as in rounds. Its next turn in that lane is 40 steps away among 100, and a second miss waived them.
Trainers and leaders who leave out whatever leans the wrong way (`journal/crews_steering.py`, 20 peers) shift a step by 0.055 ± 0.005 if such batches are lost, and by -0.002 ± 0.004 now. Rounding errors cannot stay due, so [choices among them run out](bugs/trainers-rounding-is-a-choice.md).

**A batch that fails takes its trainer's others with it.** To skip it within the mean would have a machine with an error of its own sign a wrong root. So leftovers are dealt to different trainers, and each is waived after four misses.
By our sum, one bad batch in 100 then fails a third of the gradients among 100 members. After a renewed draw each trainer takes one batch, so the run goes on.

## A silent or departed checker

`benchmarks/nights.py` with rounds of 600 s, for two days of 14,400 s. The rivals are in d550c53c.

| Rival | Calm steps | Rounds that counted |
|---|---|---|
| Stand-ins only | 59% | 112 |
| Members who are idle anyway check as spares | 62% | 115 |
| Fewer train, so that each line can lose one | 76% | 110 |
| Each can lose two | 87% | 108 |
| The step goes on without unconfirmed trainers | 70% | 70 |
| Spares by how many the leaders name as silent | 74% | 121 |
| **Spares by how many have lately gone** | **94%** | **134** |

The last row is of a later tree, with ample calls and other new waits, so its lead over two fixed spares is not its own. With rounds of an hour for one day it took 93% of the calm steps, against 75% on e16f1825. With 85% behind NAT it took 90%, where earlier code took 62%.
Spares cost no rounds, since steps come so much sooner. Dropping the unconfirmed loses more than a third of them, and gives checkers a say in what counts.

`benchmarks/round_share.py peers=100,hostile=0.15,steps=32`:

| Change | Share that is training | Longest step, in turns |
|---|---|---|
| Before (e16f1825) | 4.0% | 7.7 |
| A new leader allows one turn before it calls, with the new exchange and shared-out calls | 5.5% | 3.9 |
| Also ample calls: a third more than the lead | 5.3% | 3.3 |
| Also spares | 5.6% | 3.6 |

Each new leader had allowed a round for every member of a line, so it began the wait afresh, and beats changed leaders before it was over. At 16 members the share is 21%.

**The target of 7% is missed.** With the attackers out, 85 members hold 8 lines of 10, and a step takes 1.17 turns, which is 6.8%. Spares can only lower that. The rest goes on the two or three steps each time that the attackers return.

Spares let a step end before a slightly slow checker has reported, and honest members were then put out as silent. So a checker that is there is named only if a stand-in was called.
Those who are out still train at one step in four, since two early misses had kept a healed member idle for 128 steps. The shares above are from before that rule.
