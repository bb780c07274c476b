# Tiles by measured speed

**Reversed.** Format 7 keeps no speeds of uplinks in the ledger. With [offers](offers.md), quick uplinks carry more by themselves.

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

### Too much caution

That margin also hid real differences. Owners at 35 to 45 Mbit/s then held a tile while those at 90 held only one, and the slow ones' tiles came last in nearly every step.

First, times were summed in shares of each step's own length, and the first steps are long, so the sums scattered even in the simulator. They now count against their column's middle time. Owners also send a tile to the quickest members first,
since those serve most copies of the slice. `wide_area.py simulate home`, 10 steps from a cold start:

| Code | Goodput, by seed |
|---|---|
| before | 22.5, 19.6, 21.2, 22.2 |
| the true speeds, given to the ledger | 24.7, 22.0 |
| the same, and the quickest get a tile first | 25.6, 22.5 |
| measured speeds, and the quickest first (a4301b6) | 24.9, 23.7, 25.2, 24.2 |

`home-nat` went from 18.7 and 14.4 to 19.8 and 14.9, and `home-attacked` from 9.0 and 7.0 to 8.1 and 8.8, which is within its noise.

On 100 real processes that gained nothing: 16.9 against 17.0, in one run each on an overloaded machine. The ledger showed why. Real times scatter widely, as several senders share an owner's downlink and the hosts are busy, and every speed above the middle one
was still recorded as 16 or 17. We replayed the times of one such run through other estimates. The error is the root mean square of the logarithm, against the true uplinks.

| Estimate | After 1 step | 2 | 4 |
|---|---|---|---|
| the mean time, less two standard errors | 0.39 | 0.29 | 0.22 |
| the mean time | 0.40 | 0.21 | 0.12 |
| each step's median time | 0.55 | 0.27 | 0.18 |
| each step's lower quartile | 0.64 | 0.31 | 0.26 |
| the mean logarithm | 0.32 | 0.15 | 0.09 |
| the same, shrunk by the share of the members' spread that scatter explains (9fdcfcd, **chosen**) | 0.32 | 0.17 | 0.09 |

The shrinking costs next to nothing there, and keeps equal links equal. We had expected the lower quartile to win, since contention only lengthens a time. It lost, probably because an input that a busy owner reads all at once seems to take no time.

With 100 real peers and 10M floats on 32 quiet cores, 9fdcfcd and its parent took turns three times, for 11 steps of seed 0. Goodput was 20.2, 20.6 and 20.2, against 18.6, 18.1 and 19.9, and uplinks were about 60% busy. Much of that
gain is in the first steps: over 20 steps and three seeds on 24 cores, b8e0847 gave 21.2, 19.7 and 20.9, and 89778c5, which lacks it, 22.3, 18.4 and 21.3. The simulator gives about a fifth more, as it has neither downlinks nor processors.

## Laggards

Lateness turned out to be the better sign of something else. `selective`, `last-moment`, `lurk` and `silent` all send late inputs or none, to every owner. A member whose inputs are a fifth of a step late on average, or
missing three steps in a row, owns no tile, does not lead, and has no audit duty. An auditor that draws it as a target audits somebody else too, and audits the laggard only if it contributes.

We guessed wrong twice. Judged only as a period ended, attackers kept their tiles for up to 16 steps. Judged on two steps, honest peers became laggards for auditing in place of a gradient.

## What attackers gain

They may have the quickest links. So nobody owns over twice an even share, and that factor shrinks to 1 as the possible owners fall from six times the hostile to three times. Hostile owners can also report honest senders as late, or leave them out.
That makes at most a third of the members laggards, which raises the attackers' share of the turns to lead from 15% to 22%. Where the hostile may be over a third of the owners, laggards lead all the same.

Attackers who send prompt inputs and drop their tiles never become laggards. [Resting and lapses](tile-duty.md) still deal with them.
