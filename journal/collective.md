# 1,800 real peers

**Since then.** These runs are of format 6. [Where the time goes](where-the-time-goes.md) has those of format 7.

## A question for many machines

Few trainers have never run beyond 250 simulated peers, and pooled relays never on real ones. One machine holds about 200 peers of 10M floats.
So does a swarm of 1,800, mostly behind NAT and with 270 attackers, keep its promises through a night, a power cut, a lost site and an amendment? And how long are its steps?

## The run

It is the case `collective`, with 4M floats on 80 machines of 4 cores, at five sites 80 ms apart. Emulated delays of 10 to 60 ms at each end bring that to 100 to 200.
The disks set the vector's size: a power cut reaches only 8 GiB of each, and the run was planned for 100 steps. Founding chose few trainers: 150, with 12 batches each.
The machines' links are tunnels, which took about a sixth of their processor time, and their processors differ by up to a factor of two.

| Second | What happens |
|---|---|
| step 4 | 270 attackers of every kind begin |
| 414 | The organizer proposes another rate |
| 474 to 534 | Four machines, with 92 peers, are without power and lose what they had not synced |
| 684 to 804 | One site, a fifth of the swarm, is cut off |
| 720 after step 4 | A day of 600 s begins. Each honest peer sleeps for 200 s of it, and half go without notice |

## The first run congested

On fe85f741, calm steps took 37 and 39 s, and attacked ones 78 to 138. Nine steps made 18.2 gradients a second. The ninth was committed while the site was cut off.
**No step came in the 590 s after it, and no block in the last 370,** from when the nights began. Then we stopped it. Every verdict on its logs held but `progress`.
Fewer than 30% were asleep at once. But the processors that we looked at were all busy, and sampled stacks showed these costs:

| Cost | How we knew | Change |
|---|---|---|
| A detour went through 5 neighbours and about 6 relays of each, and each answer through 6 more: some 36 copies of a poll and 190 of its answer | A fifth of each sampled peer's time was in signatures; the copies are counted from the code | A neighbour uses two relays, and a first poll takes no detour |
| Each notice of a leaver made every voter poll a new sample at once | From the code | Not beyond a mesh |
| Waiting notices were checked again at each heartbeat | 6 to 11% of three peers' samples | Once for each block. A verified signature is also remembered |
| `trainer_count` tried every number, whenever the odds changed | 12% of five peers' samples | Bisection |
| A beat at 20 s took each calm step from a leader that was still reading its reports, and all were sent again | Checks were done at 3 s, and plans came at 21 and 35 | The first beat waits 45 s at this size |
| A restarted peer polled up to 1,000 others each second | A third of its time went to verifying | 200 a second |
| Any amendment linked everybody to the source | It had 1,761 links | Only one with data |

These were changed together, so no gain is known for one alone.

By a mistake in our script, a start before this one had every disk unproven, as after a reboot of all machines. All polled all, and no block came in the 139 s that we gave it. [That is mended](bugs/reboot-floods-the-relays.md), but was not tried again at this size.

## The second run stalled at night

It had the same faults at the same times, on 5788315f and other machines. That commit also has quicker evictions and other work, so not all of the gain need come from the changes above.
[The results](results-of-format-6.md#1800-peers) have its figures. Calm steps took half as long, and the first came after 40 s instead of 94. A peer's step took 3.1 s of processor time instead of 5.5, and the busiest had 508 links.
Steps went on through both cuts. Peers took up to 370 MB, and 13 attackers were banned.

**Step 16 never came.** The site's 350 peers lost their seats half a minute after it was back, and the nights began 15 s later, so the two faults are not separated.
For 300 s hurried beats came every 3 to 31 s, and the marks of the peer that we watched show no plan. At one time 504 members were away. Then blocks took 41, 70 and 112 s, in up to ten rounds, with that peer's machine fully busy.

We guess that each hurried beat takes the step from a leader who needs over 10 s to read its reports, and that new layouts also cost each peer most of its links. Neither was traced, and no cure was tried.
The run ended four fifths of the way through its day, so it does not show whether steps resume once all are back. Its members came and went 144 times as fast as in a real day.
