# The hard cases among 1,000 real peers

## Questions for many machines

One machine holds about 400 small peers, and the simulator has no processor time. So these questions need many machines.
Release 0.5.0 was measured by an independent test on 32 machines of 8 cores, with the case `collective` at 1,000 peers and 1M floats. The same size is the smallest that compares with it.

1. How many calm steps does a step take under `last-moment`, while 2% come and go each minute? It was 2.9, and the aim is 1.5.
2. How long is a step at night under `abstain`, when the honest who stay are barely a quorum? It was 47 to 159 s, and the aim is 17 s.
3. When does the first step come after a power cut of all, with the attackers silent? It came after 114 s, or 227 s if 15% stayed away. The aim is 45 s.
4. Is any honest member benched for breaks or restarts alone? There were 92.
5. Do 1,800 peers make 90 batches a second while 2% come and go? They made 58, on 80 machines of 8 cores.

## Answers

Each figure is from one run of real peers with emulated home links. The machines' own links are tunnels, and their processors differ between runs. Release 0.5.0 did not run beside them.

| Case | 0.5.0 | Now | Aim | Commit |
|---|--:|--:|--:|---|
| 1,000, calm step, s | 9.1 | 9.4, then 9.2 | no slower | cc070174, then 8bf46618 |
| `last-moment` with turnover, in calm steps: the mean of the first 6 | 2.9 | **1.7** | 1.5 | 8bf46618 |
| The same, the mean of all 18 | | **1.45** | 1.5 | 8bf46618 |
| `unpunishable` with turnover, s | 10 to 16 | 11 to 13 | | cc070174 |
| Night under `abstain`, 370 honest for a quorum of 351, s | 47 to 159 | **15 to 18** | 17 | cc070174 |
| First step after a power cut, s from the restart | 114 | **38** | 45 | cc070174 |
| The same if 15% stay away | 227 | **47** | 45 | cc070174 |
| Honest members that were ever seen on the bench | 92 | **0** | 0 | all three runs |
| 1,800 under `mixed`, batches a second, 8 steps | 99 | 130 | | b45975eb |
| While a third go to sleep, 60 steps | 101 | 112 | | b45975eb |
| While as many come as go, 31 steps | 58 | **98** | 90 | b45975eb |

The 0.5.0 figure for `last-moment` is the ratio of the median steps among six. By that measure the new one is 1.5.
At cc070174 that attack still cost 2.2 calm steps. Between the two commits, crews stopped counting on members with a miss, and overdue members began to get one. We cannot say what each gained at this size.
The 1,800 wrote a checkpoint every 16 steps and not every 32, and their run ended after 105 steps and not 150. In that of 0.5.0, the rings had also spent more of their odds by then.

The limit of a step among the 1,000 is about 4.7 s. Nine copies of one batch for each member take 1.8 s, two vectors of 1 MB take 0.3 s on the mean uplink, and seventeen one-way trips take 2.6 s. Among the 1,800 with 4 MB it is 5.4 s.

| Seconds until half, 90% and the last of the honest... | 1,000, calm | `last-moment` | Night | 1,800, turnover |
|---|---|---|---|---|
| Have computed their update | 3.2, 4.1, 5.2 | 3.7, 4.8, 6.6 | 8.5, 10.4, 12.5 | 7.8, 9.8, 13.0 |
| Hear the plan | 6.1, 6.1, 6.2 | 7.4, 7.5, 10.6 | 14.2, 14.2, 14.4 | 13.0, 13.1, 15.8 |
| Have stored all slices | 7.4, 7.8, 8.3 | 9.3, 9.5, 11.0 | 14.8, 15.0, 15.3 | 14.8, 15.1, 17.7 |
| Hear the commit | 9.2, 9.3, 9.5 | 11.7, 11.8, 12.3 | 16.6, 16.6, 16.7 | 17.5, 17.6, 18.1 |

| Share of a member's time | 1,000, calm | `last-moment` | Night | 1,800, turnover |
|---|--:|--:|--:|--:|
| Training, partly during the votes | 48% | 38% | 66% | 52% |
| Waiting for other crews and the plan | 35% | 46% | 31% | 36% |
| Its uplink is busy | 4% | 3% | 2% | 13% |

Disks took 1% at most. The slowest 14% of the machines were 73% of the last tenth to compute under `last-moment`, and 56% among the 1,800. Members that cannot punch a link are 12%, and were 19 to 26% of the last tenth to have all slices.

## What stands in the way

- **The first step of an attack.** It took 26 s under `last-moment`, since no attacker had a miss yet. Later steps took 10 to 18 s.
- **The night is now the crews' own work.** The 370 honest members and the attackers make 20 crews, so each computes 50 batches. The commit comes 1.8 s after the slices are stored, where it took 28 s.
- **After a power cut the swarm becomes a star.** The silent attackers lose their seats, which leaves 127 dialable voters where f is 150. Peers then keep up to 935 links, and steps take 13 to 23 s. [That is open](bugs/relays-link-to-everybody.md).
- **Two blocks and the slowest crew.** Even a calm step waits 2 s for the plan after nine tenths have computed, and 1.5 s for the commit.

## The checks

`tests/promises/check.py` read the logs of all honest members of the three runs, with 2,121, 288 and 32 restarts. It found one hash for each step, no lost step, no block without its quorum, and no honest conviction or ban. Its verdict `progress` fails, since we stopped the peers before their last step. No folder was verified.
The median peer's memory among the 1,800 rose from 196 to 345 MB in 105 steps, and the largest to 523 MB. That is not traced. The lab's emulated link printed a few dozen tracebacks about closed streams.
