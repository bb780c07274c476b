# What members wait for on home links

On real peers, `home-attacked` took 12 to 13 s for a step of format 7, while uplinks were only 28% busy. We traced every order, request and widening in the simulator, with 10M floats. It has no downlinks and computes faster than real peers do.

Each figure below is one run. Runs of nearly the same code differ by about half a batch a second, so smaller differences mean nothing.

## The causes

- **Honest senders were distrusted for good.** One late part left a mark, and so did a part that arrived after its column was certified. The sender's offers were then declined, so it could never clear the mark. Now one late part is forgiven, and what a suspect offers is asked of another member at once.
- **Parts went through relays without need.** A member took the first offer, even a relayed one. About 13 honest members can be dialled, and they carried all of that. Now a member with links to most of its neighbours waits for a direct offer, or asks.
- **Members that cannot punch got nearly everything through relays,** although those relays held the same parts. They now ask the members that they reach for offers as a try opens. They are served as strangers, after the neighbours.
- **A crew that had missed its job kept its column for a whole wait.** The ledger already shows that it is short of members, so the crews beside it now begin at once.
- **A few members heard of a block 3 to 5 s late,** when all their usual relays were hostile. Their crews then waited for them. In a star, relays now also pass a commit to a random share of the members behind NAT. The last steps of two runs showed no such delay, but the gain in speed is within the noise.

## What each change gains

Batches a second, over 12 steps among 60 peers and 11 steps among 100, with seed 1. These include the slow steps in which the attack begins.

| | 60 peers | 100 peers |
|---|--:|--:|
| Before | 5.6 | 5.2 |
| Only declining relayed offers | 5.7 | |
| Only that and asking ahead | 5.8 | |
| Only forgiving | 6.4 | 5.3 |
| Forgiving, and no wait for failed crews | 6.0 | |
| Also declining relayed offers | 6.4 | |
| Also asking ahead | 6.9 | 8.0 |
| Also asking elsewhere at once | | 7.7, and 8.9 with seed 2 |
| Also more relays for commits, which is the final code | | 7.9, and 9.1 with seed 2 |

The first two runs among 100 each had one step of nearly 40 s, which we did not explain. Their median steps took 12.9 s, against 9.3 s at the end. Skipping the wait shortened the two steps in which the attack began, from 26 s to 22.5 s among 60.

## Slack

| Batches a second | Slack 0 | Slack 1 |
|---|--:|--:|
| 60 peers, before | 5.6 | 6.1 |
| 60 peers, all but asking ahead | 6.4 | 7.1 |
| 100 peers, all four changes | 8.0 | 8.9 |

Slack 1 wins about a tenth here, mostly because fewer jobs fail when the attack begins. Later steps are no shorter. Its crews also get larger jobs, which real machines feel more than simulated ones. The default stays 0 until real peers have raced the two.

## What failed

These were tried among 60 peers on top of forgiving, which alone gave 6.4.

| Idea | Batches a second |
|---|--:|
| Serve last those that confirm nothing, offer nobody what it has offered, and avoid benched relays | 5.6 |
| The same, and keep less room for an offer, since most are declined | 5.4 |
| The same, and widen only after two waits | 5.5 |

## Open

- A silent leader costs about 3.5 s while the crews compute, since no round is given up before the jobs' deadline.
- Slices still need about 3 s from the last certificate to the last member.
- A crew without slack waits for its slowest member, which may be fetching the last aggregate for up to 6 s.
