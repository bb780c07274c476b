# Tiles by measured speed

## The problem

A tile costs its owner 2.3 gradients of upload. At 20 Mbit/s and 10M floats that is 4.8 s, so slow owners' tiles were late, and a sixth of the work was lost with them. A peer's own word for its speed would hand the tiles to attackers.

## How to measure it

Every member sends an input to one owner in each column, at every step, so owners can time everybody. They put the times in their tiles, and the committees carry them into the block.

| Measure | What happened |
|---|---|
| Whether an input came well ahead of its row's middle one, or well behind | Rows are fixed, so a quick peer in a quick row looked average. Peers at 92 Mbit/s scored from 7 to 26, where 16 is usual. Goodput was 15.6 and 13.5 on two seeds, against 14.9 and 13.9 without |
| How long after the column's middle input it came | Peers begin a height at different times, and the quick serve more slices first. 35 Mbit/s scored 12 and 100 Mbit/s 10 to 18. Overloaded owners then rested, which overloaded others |
| The time from the input's first byte to its last | It needs no common clock, and ignores the gradient's time. **Chosen** (ffd58d0). It gains 19% on home links |

The simulator's times are exact, which hid a fault. Among 1,000 real peers with equal links, a small input's time is round trips and scheduling. Half of the honest peers were left without tiles, and the others had two or three.
So a speed now differs from the usual only by what exceeds two standard errors (10bbfb3). The first version also kept a tuple for each input, and took 12% of all processor time at that size.

## Laggards

Lateness turned out to be the better sign of something else. `selective`, `last-moment`, `lurk` and `silent` all send late inputs or none, to every owner. A member whose inputs are a fifth of a step late on average, or
missing three steps in a row, owns no tile, does not lead, and has no audit duty. An auditor that draws it as a target audits somebody else too, and audits the laggard only if it contributes.

We guessed wrong twice. Judged only as a period ended, attackers kept their tiles for up to 16 steps. Judged on two steps, honest peers became laggards for auditing in place of a gradient.

## What attackers gain

They may have the quickest links. So nobody owns over twice an even share, and that factor shrinks to 1 as the possible owners fall from six times the hostile to three times. Hostile owners can also report honest senders as late, or leave them out.
That makes at most a third of the members laggards, which raises the attackers' share of the turns to lead from 15% to 22%. Where the hostile may be over a third of the owners, laggards lead all the same.

Attackers who send prompt inputs and drop their tiles never become laggards. [Resting and lapses](tile-duty.md) still deal with them.
