# Behind NAT: what being dialable was worth

**Changed in part.** Messages still take several relays at once. Owners and their lapses went with format 6, and [collectors](hubs.md) has the present routes.

## The problem

Every test had dialable peers, or a few behind NAT. In a real collective most honest peers are behind NAT and every
attacker can be dialled, so the hostile 15% are 55 to 75% of the dialable. Three things had been given to the dialable alone.

| Duty | What the hostile did with it, at commit a9ad0b6 |
|---|---|
| Leading | They left honest votes and entries out, led for ever, evicted honest voters and then banned one, in 5 runs of 6. Their own lies went unpunished |
| Owning tiles | `lurk` and `drop-inputs` stopped all steps, or slowed them 6 to 190 times. Owners rested only in a block with a step |
| Relaying | Small swarms relayed nothing, and large ones through two owners, who were both hostile 30% of the time |

All figures below are from the simulator, in simulated seconds. Unless they say home links, they have 50 ms gradients, 300 floats and delays of 5 ms.
"20/1" is 20 peers of whom 3 attackers and 1 honest peer are dialable. Goodput counts honest gradients a second.

## Relays

Once leaders come from all voters, most votes need a relay. A relay that drops everything shows up as timeouts. One that
drops only a victim's votes and entries shows nothing, since the quorum is met without them.

- **Learning which relays work** was not built. It needs a signed receipt for each message, which doubles the leader's
  work, and a relay can deliver what is acknowledged until it matters.
- **Flooding** costs each vote a message on every link.
- **Several relays at once** is what we do. The count follows from the roll's hostile and the running dialable voters, so
  a swarm of dialable peers keeps its two.

Four guesses were wrong.

1. Relays were first picked from the ledger's dialable voters. With two of three dead, broadcasts went to the dead, and steps
   took 1 to 2 s instead of 0.18 s. Each relay now counts only those that it has a link to.
2. Start-up polls took every relay as well. That made 3.8 times the messages at 100 peers, and used up the relays' quota for
   votes, so the first two steps took over a second. The inflated pace then made one failed block cost 15 s instead of 2.
   Polls now take two random relays, and have a quota of their own.
3. Gateways along rows and columns failed where a column had only five or six dialable voters, since all of them may be hostile.
   Under `purge`, 120/15 kept 42% of its goodput. Such swarms now use a star, which also needs fewer copies.
4. A pair's relays were neighbours in one ring. Each pair's odds were right, but a run of attackers in the ring cut off many pairs
   at once, and every quorum then waited for the hostile. With independent draws, 40/5 on home links went from 24% to 45% of its calm
   goodput under `last-moment`.

## Owners

The leader could simply name the failed owners in a redraw. But attackers know the order of leaders, so they would
fail a block just when an ally leads its third round, and rest the honest. The rule that rests an owner after two missed
steps had the same flaw: two hostile leaders in a row could rest every honest owner. It now rests a third of a
column's dialable voters at most, and anything more takes a majority of the column's signatures, a *lapse*.

Each row adds one change, over 100 steps of one seed.

| Change | Attack | 20/1 | 20/3 |
|---|---|---|---|
| calm | | 85 | 97 |
| Lapses for thin or missing tiles | `drop-inputs` | 71 | 88 |
| | `lurk` | 26 | 32 |
| | `last-moment` | 3.8 | 20 |
| A column reports when tiles dry up, and not only when owners are complete | `lurk` | 47 | 62 |
| Lapses for slowness | `last-moment` | 14 | 18 |
| A new layout as soon as a column has only lapsed owners | `last-moment` | 54 | 58 |

- With one owner for many rows, a single tile whose sender or attesters lurked kept that owner from ever counting as
  arrived, and each step waited 0.9 s for the fallback.
- Timeouts follow the measured pace, so a column of hostile owners could slow the swarm without bound. A member has nothing
  to compare them with, so the plan names the columns that were slow. That is only the leader's word, and so it takes five more
  slow steps than timely ones, which hostile leaders alone reach in about one block of 6,000.
- Complaints first needed over a third of a column's rows to fail. One lurker among three owners then never rested, and was not skipped as
  leader. Without that condition where few are dialable, 40/5 on home links went from 36% to 44% under `lurk`.
- A redraw cannot deal by the lapses in its own block: the leader could try their subsets until its allies held a column. It
  keeps the order of the seats and takes fewer columns.
- Giving up a step as soon as one column had certified its lapses was worse than waiting, twice: the other columns' lapses missed
  the block, and a second block failed (22 s instead of 16 in a run's first step). Giving up once every column has reported
  brought the mean of eight runs from 16.0 s to 11.6 s.

Seven honest peers with uplinks of 5 to 100 Mbit/s were no slower with lapses: 1.83 against 1.67 over five seeds, within the noise.

## What is left

When the hostile rest, the honest dialable peers upload their share, and fewer columns
make that worse. Only owners behind NAT, by [hole punching](punching.md), can mend that.

## Losing one of few dialable peers

Among 14 to 24 simulated peers of which 3 or 4 were dialable, with gradients from 0.3 to 8 times the usual, one crash cost up to 160 s where a step took 5. We blamed the redraws' backoff, which was the smaller part.
The few owners saw everybody late, took all but the quickest for suspects, and closed their tiles with one input of four. The slice then lacked its third of the inputs, each redraw
made more suspects, and the backoff stretched even the waits for a round trip, up to 130 times.

An owner now waits for over a third of its row whatever their habits, and for over half after a redraw. Round trips are not lengthened by redraws. In twelve such swarms, chosen for being the worst of 30, the redraws fell from 47
to 13, and the longest step from 160 s to 27 s. Three of the twelve were slower, by up to 49 s in eight steps.

## Starting 1,800 peers

With 85% behind NAT every dialable member is linked to all, so a start makes 0.15 n² links, with about eight messages on each. That is the star's price, and we have not found a cheaper one that is as safe. Two other costs were
needless: a peer polled those that it was still dialling, and counted all voters at each answer. Without them, 800 simulated peers reach their first step in 153 CPU seconds and not 228, and each sends 43 polls and not 343. 1,800 take 585 s.
