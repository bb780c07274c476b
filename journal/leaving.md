# Leaving stops no run that could go on

**Changed in part.** A leaver still votes until its seat is free. Format 7 has no handover blocks, since [the ticking ledger](ticking-agreement.md) changes seats at any time, and [a pair needs both members](bugs/pair-pauses-while-one-is-away.md). `leave` now [succeeds only once a block records it](bugs/leave-not-recorded.md), and leavers wait [for a successor that is catching up](bugs/last-voter-leaves-its-successor.md) and [count silent voters](bugs/leavers-miscount-the-silent.md).

## The problem

Two faults were known. A handover waited for running gradients, and schedule 300719 with `--rounds` made empty blocks without end. The schedules had missed more, because
their leavers never exit and their steps are quick. So we searched with leavers that do exit, gradients of up to 40 s, and members that come back or join just before others go.

## A handover that needs no model

Every block published the hash of the last step. So a voter had to apply that step before it could vote, on the thread that its gradient or audit was using.

| Option | Verdict |
|---|---|
| Interrupt the gradient | Only local rounds can be. A task's own code cannot |
| Apply on a second thread | Not tried. It needs a second copy of the parameters at every step, for a rare event |
| Begin every height without a model, and add the step's work later | Not tried. It would move every wait of a calm step |
| **A handover's blocks have no hash, and only they are joined without a model** | Built. The first block after the handover publishes the hash and the checkpoint |

Such a voter must still hold the aggregates. Otherwise the leavers could take the only copies with them. If the call for a handover comes to nothing, the voter begins the height
again once its model is ready, and keeps its votes as after a restart. Agreement and the layouts' rules are as before, so the Spin models are unchanged.

`python benchmarks/leaving.py` lets up to all but a quorum of the floor leave a swarm of 2 to 12 uneven peers, mostly soon after a commit:

| Gradient | Code | Runs | Median | Longest | Over 10 s |
|---|---|---|---|---|---|
| 60 s | before | 60 | 3.9 s | 91 s | 21 |
| 60 s | now | the same 60 | 3.6 s | 5.3 s | 0 |
| 1,200 s | now | 30 | 3.5 s | 5.2 s | 0 |
| 1,200 s rounds | now | 16 | 3.6 s | 4.8 s | 0 |

In `tests/cli/test_leaving.py`, three of four real peers leave while all four are in gradients that never end. In three runs they took 2.6 to 3.1 s. Before, they gave up after 60 s and kept their seats.

## Runs that stopped although they could have gone on

| Case | Cause | Now |
|---|---|---|
| A founder leaves a friend behind NAT | The last dialable member kept its seat "to take calls", and the quorum needed it | That rule is gone. Hidden voters call it when it is back |
| The last voter leaves while an applicant or a returning member waits for the next block | Only the ledger's members were considered | Waiting entries count, and voters pass them on so that all agree |
| The successors need a floor of seats with more absentees than today's layout has | A handover had to lower the number of absent seats | Regaining a quorum counts too |
| A member asks for its seat and leaves again | Its old request answered the roll call | Not in a handover. Otherwise it stays until the next block must advance the clock, for 30 s at most |
| Many leave during a halt | Any pause freed a leaver | Only a lack of voters does |
| A lone voter's five contributors have gone | They filled two of three rows, and a plan needs over a third | At most three join for each seat |
| A voter lacks a slice of the last step | It waited a share of the step before it asked: 65 s in one run | It asks at once for a handover |
| The leader has left, and a needed voter had no link to it | No link failed, so the round took 1,100 s | Its notice ends the round after 10 s |
| Others have crashed, and the leaver is behind NAT (lifetime 5061) | It had no link to them, and saw votes to spare | For 10 s after a notice, voters poll those to which they have no link. A leaver waits for its answers. Our first fix trusted answers from before the notice, which a slow step had already asked for |
| Newcomers to a run of rounds, beside a lone voter | A new place redraws the lines, which a leader could use | They get places wherever no draw can let a wrong round count. The voter repeats their rounds |

We first made no entry an answer to the roll call of its own block. That needs no 30 s stay, but a redraw could then no longer seat newcomers at once, which six tests of recovery rely on.

## Runs that cannot go on

- **Only members on probation are left.** They may all be hostile, and the audits that would tell take steps.
- **Too few of the roll are awake for its floor.** That is [the price of the floor](roll.md#the-floor).
- **Schedule 300719.** Six founders leave before the first step, and a seventh member joins. All who are invited before that step count in the plan, so one of the seven may be
  hostile, and it may be the last founder. Letting a lone voter begin would let any organizer ignore the planned size.

In each case the peers now make no blocks and name the missing. A run that waits for more voters is just as quiet, where it used to make four blocks a second. Its voters pass on an entry that the leader ignores, so that a quorum replaces that leader.
The schedule's check had demanded steps. Where a run cannot begin, it now demands a minute without blocks and a stated reason, then starts the leavers again and demands the steps.

## What remains

Of 300 later runs of the wider search, 18 had a leave of 16 to 37 s, and two stalled. Each slow leave came in a run with a request for a seat just before it, or with a crash, and a roll call
takes twelve blocks to give up on the dead. One stall was the leader's, above. In the other, the only successor was still catching up. A leaver does not wait for that, and the run pauses until it is back.

With 40 simulated peers, 31 or more of them behind NAT, and gradients of 100 s, one leaver after 13 crashes took 13 s, and four after 10 crashes took 6 s. With 6 `silent` attackers it failed:
after 6 crashes one of two leavers was still there at 60 s, and after 4 crashes three of four were. We have not found the cause. A real peer gives up at 60 s and takes the quorum with it.

A poll asks 16 voters, and more only while a third are silent, so in a large swarm it can miss a few crashes. A leave then stops the run only if a sixth of the voters or more are dead or silent, and until one is back.

`swarmgrad leave` during a long step waits 13 s, and then relies on the voters to keep its notice for the next block. If all of them restart first, the member expires instead.

## Fresh schedules

Of 1,500 plain schedules, 1,200 with rounds, 100 lifetimes and 500 with leaves made 25 times as frequent, one failed. In 411332 a pause made the gradients look slow, and two of a column's three
lost their disks. The leader counted only failed links, and waited minutes for their votes. It now counts those who sit out too, and gives up its step at once.

Of 350 more lifetimes on the code with polls, one had not recovered when we stopped it. In 7279, after a night and a mass leave, most peers have cut their batches to a quarter and steps take 6 s.
Three still have whole batches of 20 s. They abstain at every height, which does not count as a miss, so they never shrink theirs. Over 1,500 steps later the check was still waiting for a contribution. We have not found why they abstain.
