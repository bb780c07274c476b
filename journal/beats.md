# Beats: seats that follow the clock

**Reversed.** Format 7 has no beats. [The ticking ledger](ticking-agreement.md) makes blocks by itself, and a change of seats disturbs no step.

This builds "Blocks during a step" of [the lifecycle](lifecycle.md). Before it, 60 simulated members who slept half of each day took 3 of 37 steps of rounds, and then stood for 42 hours.
Today's figures are in [Results](results-of-format-6.md#sleep).

## What lasts how long

| Lasts as long as | In the ledger | In a peer |
|---|---|---|
| the draw | `Cast`: batches, efforts, trainers, checkers | the gradient, `Repeats` |
| an exchange | `Terms`: owners and the benched, the layout | `Stage` and `Cell`: tiles, reports, claims, the plan, the step's timeouts |
| a height | | `Height`: votes, rounds, the leader's entries |

A block without a step is an *interlude* or opens a new exchange, and says which. The ledger stores `Cast` and `Terms` only after such blocks, so quick steps pay nothing.

**Frozen terms.** The first plan was to compare the terms before and after each block, and to go on if they were equal. But one presence changes a tile's owner, so any member could have restarted an exchange. It was not built.

**Work names the opening's height.** A count of exchanges would have kept every old constant's meaning. But each comparison of a statement with a height would then have been silently wrong.

**One unit, the try.** The design asked each constant to choose among steps, seconds and blocks. `State.tries` is the height without beats, and serves for all work and harm: rests, lapses, suspensions, efforts,
the age of an accusation and the renewal of layouts. Steps alone would not do, since a suspension that stops all steps would never end. Absence goes by the clock. Roll calls, rosters and the order of leaders still count blocks.

## Where it differs from the design

| The design | Built | Why |
|---|---|---|
| No beat while an exchange is under way | Beats never stop, and only layouts wait | With checks, the exchange is under way for four fifths of a step, and only blocks show who has gone |
| Every 30 s, and 4 blocks of silence | Every 20 s, and 6 | The same two minutes. The hostile lead 4 blocks in a row 1.5 times a day, and 6 once in 20 days |
| Late votes are added to the parent's certificate | A sum of its own, `Block.present` | Those votes go to the last leader, and a vote that a disk lacks is taken for a lost disk |
| Presences are summed | Only those of members with a place. A beat has room for 2,048 others | A returning member must also give its address and its nonce |
| Lines are drawn from the whole roll | From all that were present at some time of the step | Sleepers would be half of each line, and no lead could be had |
| No redraw renews the draw | Each third in a row does, and any where nobody can be hostile | Otherwise batches that fail would stop a run for good. Voters refuse that third while their columns have enough inputs |
| Redraws and idle blocks become beats | They remain. Handovers are gone from the ledger | They publish a hash and age trials, which beats must not do |

## A step with 180 leaders

We had taken beats for harmless, since they change nothing. But every trick that cost a hostile leader its one turn in a step can now be played every two minutes. These were found by reading. `tests/faults/test_beats.py` plays the first five, and checks that no line moves.

| A hostile leader | Would | So |
|---|---|---|
| opens a new exchange | restart every upload | voters refuse once their gradient is sent |
| sends a plan an hour early | make columns report no tiles, which brings complaints and a redraw | a column forgets a plan that it has no tiles for |
| resigns | use up the step's rounds, or renew its timeouts | only a voter's own timeouts count across heights |
| redraws, as the third in a row | undo the exchange, and then the draw | a voter needs a reason of its own |
| calls for no checkers | cancel an hour's check | a check that has begun goes on |
| evicts a line's honest members, with five allies before it | capture that line, whose order it knows | they stay in line, and count as missing |

A second reader found more: [a proposal that stops the beats](bugs/proposal-stops-the-beats.md), and [handovers without end](bugs/seat-swapping-stops-steps.md).

Honest sleepers did harm too. A checker's report went only to the leader of the moment, and was lost when its signer slept. Recent leaders now pass on the reports of those who have gone, and the next in line stands in as soon as a beat shows the gap.

## A quarter vanishes

With steps of 10 s, one seed of three had a gap of 7.0 steps, in which called stand-ins vanished in turn. We guessed at lost reports, but to pass them on two beats sooner gave only 6.7.
Each new leader took the whole wait so far for the time of a check, and so called ever more rarely. It now goes by its own machine, which gave 3.6.

## What remains

- That gap should be at most 2 steps. A dead stand-in still costs a whole call.
- A third of the voters that vanish within three minutes pause the run. The first trial on real peers met this: with 14 members and a day of 15 minutes, two of six voters were killed within two minutes.
- A layout that cannot wait for the exchange loses the reports of those who have gone, since they name the old opening.
- The leader that holds a finished step may pass it on with a beat, if it dislikes the draw that its own beacon gives. That costs it no turn, so [the odds allow for it](bugs/leaders-choose-the-draw.md).
- A voter carries 6 entries for others, so a crowd that reaches few voters takes several beats.
