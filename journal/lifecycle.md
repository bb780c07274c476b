# One lifecycle, and seats that follow the clock

**Changed in part.** The states of a peer still hold. Beats went with format 6, since [the ticking ledger](ticking-agreement.md) changes seats at any time.

The states of a peer, the rule for leaving, beats and the margin in `init` are built. The design came from two models: [lifecycle.pml](../tests/model/lifecycle.pml) for safety, and `journal/nights.py`, which only counts seats.
Neither runs the protocol.

## The problem

With 60 simulated members asleep for half of each day, a run of rounds took 3 of 37 steps and then stood for 42 hours. Seats change by blocks, blocks come with steps,
a step can take an hour, and a change of seats drops the step.

Whether a peer may start, vote or stop is also decided in six places: `Peer._begin`, `Recovery`, `Departures._is_free`, `node/marks`, `node/farewell` and `node/attendance`.
The simulator runs none of the last three, so no random schedule has ever checked how a real volunteer leaves.

## How soon must a seat change hands?

`python journal/nights.py seats` follows a week, 20 times. Each honest member has an hour of its own, which varies by half an hour, and one in ten quits. All go without notice.
The attendance is invented. In these rows the hostile keep their seats, and withhold their votes whenever those are needed. A cell gives the share of the week with a quorum, and the median of the longest pause.

| Members | Hours awake | Daily swing | Hostile | Margin | Enough are awake | Seats change with hourly steps | After 30 minutes' silence | After 2 minutes' |
|---|---|---|---|---|---|---|---|---|
| 1,800 | 12 | none | 15% | 6.9 | 100% | 0%, 168 h | 100% | 100% |
| 300 | 12 | none | 12% | 5.8 | 100% | 5%, 108 h | 100% | 100% |
| 1,800 | 4 | 3 to 1 | 2% | 5.3 | 100% | 0%, 168 h | 54%, 66 h | 100% |
| 60 | 12 | none | 5% | 5.2 | 100% | 21%, 20 h | 99% | 100% |
| 300 | 12 | 3 to 1 | 6% | 3.8 | 100% | 30%, 18 h | 88%, 2 h | 100% |
| 60 | 12 | none | 10% | 3.3 | 100% | 14%, 22 h | 57%, 22 h | 99% |
| 300 | 4 | none | 4% | 3.0 | 99% | 0%, 168 h | 4%, 92 h | 77% |
| 300 | 12 | none | 15% | 2.6 | 94% | 0%, 167 h | 22%, 117 h | 48%, 56 h |
| 60 | 12 | none | 15% | 0.7 | 72% | 6%, 35 h | 9%, 24 h | 10%, 23 h |
| 300 | 12 | 3 to 1 | 10% | -0.5 | 87% | 25%, 19 h | 18%, 23 h | 22%, 91 h |

The *margin* is the honest who are awake at the worst hour, less the quorum of the floor, in standard deviations.
If the hostile vote, the last column is 100% in every row but that of 60 members at 15%, where it is 96%.

Three things follow.

1. **A silent seat must go within about two minutes.** Today's half hour is not enough, even if blocks came at once.
2. **A pause is not as short as its cause.** We had expected the share with a quorum to be the share of the time when enough are awake. But no seat changes in a pause.
   The seated go to sleep, those who wake have no seat, and a dip of minutes lasts until the same hour of another day. With quitters it may never end. So enough were awake for 94% of the week, and the run had a quorum for 48%.
3. **`init` must ask for a margin of 4.** With half awake, that allows a `hostile_percent` of 15 at 1,800 members, about 13 at 300 and about 8 at 60.
   At 60 members and 15%, a quorum takes 23 of the 51 honest. No order of seats can give that all week, and a smaller quorum could fork.

### Which absentees fill the floor

| Case, with seats freed after 2 minutes | The latest to go, as today | The longest away | The soonest due back | Whichever is nearer |
|---|---|---|---|---|
| 60 at 15%, the hostile vote | 96% | 100% | 100% | 99% |
| 300 at 15% with a swing, the hostile vote | 63%, 13 h | 84%, 2 h | 92%, 2 h | 71%, 13 h |
| 300 at 15%, they withhold | 48%, 56 h | 50%, 76 h | 59%, 53 h | 49%, 68 h |
| 60 at 15%, they withhold | 10%, 23 h | 12%, 135 h | 8%, 125 h | 10%, 28 h |
| 300 at 15% with a swing, they withhold | 15%, 23 h | 8%, 155 h | 9%, 155 h | 15%, 23 h |

We guessed that seating those who are about to wake would end most pauses. It ends short dips. But those seats were never all awake together, so a deep pause does not end on the next day either.
With a margin of 3.3 or more the four orders give the same. **Today's order stays.**

Not built: a leaver that hands its seat to a fixed deputy without a block. It helps only with those who give notice, and puts a second kind of vote into agreement.

### When to deal the grid

`python journal/nights.py grid` gives the chance that some committee has lost its majority, with half of the honest awake and the hostile silent.

| Members | Dealt minutes before the exchange | An hour before, with stays of 12 hours | An hour before, with stays of 4 |
|---|---|---|---|
| 60 | 0.0% | 0.1% | 28% |
| 300 | 0.0% | 0.2% | 53% |
| 1,800 | 0.0% | 1.2% | 97% |

Our first sketch let the voters change and froze the grid for the whole step, since that changes least. It fails the last column, which is also what a quarter that vanishes at once does. So the grid must follow the seats, and the work must not depend on it.

## Blocks during a step

A block either holds a step or is a *beat*. Handovers, redraws, vetoes and idle blocks all become beats.

- **When.** A leader proposes a beat if it has no step, 30 s have passed since the last block, and no exchange is under way. It does so at once if half of the spare votes are gone, or a committee's majority.
  A voter accepts one on the same terms by its own clock, so hostile leaders cannot crowd steps out. Quick steps need no beats.
- **No model.** A beat publishes the last step's hash if its leader has it, and a voter that cannot check that yet waits for a round without one. Trials go on in beats.
- **Silence.** A certificate closes at a quorum, so the leader adds the late votes on the parent before it proposes. A member loses its seat when 120 s on the ledger's clock and 4 blocks with different leaders have not shown it.
  A wrong eviction costs it only a minute, and the roll sets the floor as before. Presences are summed like votes, so a crowd fits in one block.
- **A new layout** still waits for a roster and a roll call, which now take beats and not steps. It begins between exchanges, unless the old one has lost a committee.
  The odds of a captured committee must then be shared out over all layouts of a run. Today's 1 in 10,000 is for each.

| Belongs to the step, and survives a beat or a layout | Belongs to the layout, and is done again |
|---|---|
| the parameters' hash, the draw, the batches and the efforts | who owns which tile |
| the trainers and their lines, drawn from the whole roll, so that coming and going moves nobody's place | tiles, attestations, reports and claims |
| each signed gradient or round, and each check of one | the plan |

So an input must name no height and no number of columns. A gradient is packed in a fixed number of *pieces*, each with a seed of its own, and its author signs their Merkle root once.
A column is a range of pieces. `Cell` then lives as long as a step and a layout, and `Height` holds only agreement.
The draw changes only with a step. A redraw that renews it, as today, gives attackers a second choice.

About 30 constants count blocks, and beats would shorten each. They must each choose a unit:

| Unit | For | Today's |
|---|---|---|
| steps | work and harm | the age up to which a lie can be accused, suspensions, rests, lapses, alerts, watches, distrust, the settling of efforts, and how long blobs and exhibits are kept |
| seconds, and a few blocks | people and networks | absence, roll calls, the freshness of a presence or report, the renewal of layouts |
| both a step and a few blocks | work that needs a gradient | juries' terms and challenges |
| blocks | luck with leaders | the wait between a roster and its deal, and the order of leaders |

**Few awake.** A slice needs 2f + 1 inputs, and the floor's quorum is 2t + 1. With 39 of 100 awake that leaves 8 to spare, and a tile holds 6 or 7, so one or two missing tiles fail a step.
We meant to ask for only a third once each input is checked. [The bound stays](nights.md#how-few-can-make-a-step), and those 39 take steps with it.

**Contributors without a vote** are limited to a tenth of the seats only because a layout takes so long. With beats a crowd is seated in minutes, and the limit need only hold for probation.

**Load.** Votes go to collectors in a star too, and each relay serves a fixed share of the hidden members. A pause doubles the time between polls up to 30 s, and a peer that returns announces itself. These were not modelled.

## The states of a peer

This part is built. `protocol/lifecycle.py` holds the tables, `sync/recovery.py` and `protocol/attendance` find their turns, and `join`, `local` and the simulator all run them.
A host turns signals, marks and limits into events, and exits on the effect `Stop`.

The design had one table of eight states. Its "leaving" had to vote "as in the state that it left", so it was really four states. There are two tables instead.

| Standing | Votes | Is a witness | Ends when |
|---|---|---|---|
| lost | no | no | a block holds an entry of this start, or its owner vouches for it |
| cleared | no | yes | it has caught up |
| asking | no | yes | enough witnesses are not ahead |
| following | no | yes | it begins a height with a vote |
| fenced | no | yes | enough voters have left the round, or the height ends |
| voting | yes | yes | a block takes its seat |

| Course | Waits for | At most |
|---|---|---|
| staying | a signal, a break, `--steps`, the last step, a ban or a refusal | |
| leaving | **a block with its notice, and one by the voters after it** | a minute, or two while successors fetch from it. For good: as long as the run makes blocks |
| released | its neighbours to have its last block | 3 s |
| closing | the aggregates of its own blocks | a minute |
| serving | members that lack the model | an hour |

Each wait of a stopping peer is a `Wait`, which only `cli/endings.py` puts into words. The reasons for a pause are still sentences in `protocol`, since the log has always held them, but nothing acts on their words.

### What the one rule replaced, and what it did not

Nobody votes before it has saved the ledger and the last aggregate. So one block by the new voters replaces asking each heir what it has saved, the count of how many must answer, the relay that stood in for those behind NAT, and a second wait for their last step.
It costs one more beat.

We had expected it to replace about 750 lines. It replaced under 100, and the rest moved into `protocol/attendance`. These could not go:

- **A leaver whose vote is not needed** goes 3 s after its notice. A layout that is not urgent may wait an hour for its exchange to end.
- **The last voter** waits for successors that have yet to ask for a seat, which no block shows.
- **Leaving for good** must know that its ledger is current, and tell its owner why it gave up.

Our first version took any new layout for new voters. A swarm that only redraws begins one with each block, and never let its leaver go.

Running the real exit in the simulator led to two fixes: [the change of shift](bugs/slow-change-of-shift.md) and [the last voter](bugs/last-voter-leaves-its-successor.md).
The rule cannot help [a lone heir that dies](bugs/handover-to-a-dead-voter.md) or [reboots](bugs/reboot-during-a-handover.md): whoever is the only voter may have gone on alone.

### Schedules

`python benchmarks/schedules.py --volunteers` mixes breaks, leaves for good, power cuts, lost disks, restores with and without a reboot, and partitions. Owners give `--moved` when a peer asks and passes its check.
It stands in for the marks, which need a real folder. Seeds 0 to 699 gave no fork, lost step or honest ban, and every swarm healed, in a median of 3 s. They catch a build whose lost disks trust themselves.

### What the model says

`lifecycle.pml` has three peers, blocks that may name any voters, and disks that come back with any earlier part of the ledger. Nobody lies in it, and it has neither reboots nor the owner's word.
The tests search 2 blocks with 2 lost disks and 3 with none, in 25 s, and catch each broken rule below.

| Search | Result |
|---|---|
| 3 blocks and 2 lost disks | no fork and no stranded run in 247 million states |
| 4 blocks and no lost disk | none in 26 million |
| a lost disk goes by the answers of its layout's voters | a fork |
| an entry of an earlier start clears it | a fork |
| a leaver goes with the block that frees its seat | stranded: it alone had that block |
| a layout counts on members that have given notice | stranded |
| a member without a seat goes without waiting for its notice | stranded |

The last was our first rule: "stay until a layout without me has committed a block". A member that has just asked for a seat meets that at once, and is then dealt one. Hence the notice in the rule.

## The margin in `init`

`init` refuses a run whose `hours_awake` give a margin under 4, before it has founded anything. A remark after the founding would come when the folder is taken and the rules are fixed.
Without `hours_awake` it checks nothing, since friends may well accept a pause each night.
