# Guests in the ring, and spare members

**Status: current.** The rules are in `rules/ring.py`, `rules/calls.py` and `rules/crews.py`, from revision 2 on.

## The problem

[1,800 real peers](where-the-time-goes.md#what-stands-in-the-way-of-70) made 58 batches a second while 2% came and went each minute, against 99 without turnover. A ring took no returning member, its gaps ate the crews' spare members, and a crew failed in most steps. Every change of a ring's members or pace took a call, and calls spend the run's odds. To protect those, leaving cost a miss, which [benched volunteers](bugs/breaks-bench-a-volunteer.md). [Attackers](bugs/calls-without-a-miss.md) and [outages](bugs/outage-spends-the-odds.md) spent the odds all the same.

## The design

1. **Guests.** A ring orders the whole census. Whoever could not train at the call is a guest, which counts as a signer and never as a gap.
2. **The pace** is chosen anew for each try, without a call. So leaving, restarting and stating another time need no price.
3. **Spare members follow failures.** A try with a crew that needed helpers raises the *strain*, and every other try lowers it by one. Crews get as many spare members as cost that percentage of a step. A spare costs about 4% where a batch takes 60 ms, and 20% where it takes 1 s.
4. **A member that has been unheard for two ticks** gets no crew.
5. **Calls are rationed.** Only a gain brings one, and each recent call raises the gain that the next must promise.
6. **The best ring is kept.** A ring from a dear seed does not replace a quicker one, and the ring that is best for the whole census can return at any time.

## Why guests cost no odds

A call fixes two sets before its seed is known: the n members that are ready, and the guests, who are the rest of the census. The seed then puts all of them in one random order. The need is that of a ring of n members with f hostile ones.

1. The census has at most f hostile members, so at least n − f of the ready ones are honest. Choose n − f of those, and call them the *posts*. This choice does not depend on the seed.
2. Strike out everybody but the posts and the hostile, whether these are guests or not. What is left of a random order is a random order. It has n − f honest members and at most f hostile ones, which is just the ring that the need was computed for.
3. Suppose that hostile members alone are enough: some stretch has s of them and g gaps, and s is at least need(g). No post has signed and no post is a guest, so each post in the stretch is one of the g gaps.
4. So the smaller ring has a stretch with s hostile members and at most g honest ones. The need never falls as the gaps rise, so that is one of the events whose chances the need has added up.

Nothing here depends on who is awake later, or on who is dealt into a crew. A member that joins after the call is no guest, since it could choose its number and so its place. A hashed ring's hash covers the set of guests too, so each order that attackers look at still costs them one hash.

`tests/protocol/test_odds.py` goes through every order of small rings with guests of both kinds, and counts the chance for each ring of a long run by another formula.

The other changes touch no certificate. A call still fixes its members before the seed and pays for it. Attackers may now choose among rings that have been paid for, but the budget is the sum over all of those. A ring that returns rests on the same assumption as one that was never replaced.

## The race

The simulator needs over ten minutes for a step of 1,800 members. So `turnover_model.py` plays them against the ledger's rules alone, at a minute for a run. A batch takes 150 to 250 ms, a block 2 s and the slices 4 s. Of the 270 attackers, three in ten are out of the crews and two in ten sign no job. One honest share in fifty comes too late. We chose that last figure so that the old rules lose about as much as they did on real peers. **The model has no links and no processor time, so it shows what the rules allow.**

These are batches a second from 1,100 to 2,400 s, while as many come as go, with three seeds. Without turnover, both the old and the new rules make 131. Crews had no helpers yet, and the best ring was not yet kept.

| Rules | 2% a minute | Calls | Steps with a failed crew |
|---|---|---|--:|
| Release 0.5.0 | 70, 85, 55 | 5, 5, 5 | 49% |
| **Changes 1 to 5,** with steps that [stay full](short-steps.md) | **106, 99, 99** | 6, 6, 7 | 16% |
| Without spare members | 63, 70, 55 | 4, 2, 4 | 68% |
| Without guests | 104, 98, 98 | 9, 9, 9 | 13% |
| The vanished stay in crews for six ticks | 96, 98, 89 | 7, 6, 7 | 20% |
| Sooner calls, at a gain of a sixteenth | 96, 101, 112 | 8, 9, 8 | 14% |
| Sleepers have places, and count as gaps | 105, 95, 111 | 2, 3, 3 | 9% |

**So the spare members are nearly all of the gain in speed.** We had expected that of the guests, which instead save a third of the calls. The last row was a surprise too. Its ring is worse than a fresh one, but it does not wear out, and it keeps the first call's large allowance and cheap seed. That led to the next race, in which crews had helpers.

| Rules | 2% a minute | Calls | 10% a minute, one seed |
|---|---|---|--:|
| Release 0.5.0 | 70, 85, 55 | 5, 5, 5 | 10 |
| Changes 1 to 5 | 100, 90, 91 | 6, 6, 7 | 35 |
| A call counts sleepers as gaps if that costs little (`lasting-rings.patch`) | 102, 82, 90 | 6, 8, 7 | 46 |
| **Changes 1 to 6:** the best ring returns | **97, 90, 91** | 6, 6, 7 | **93** |
| The same, with up to seven spare members in place of five | 97, 96, 93 | 7, 5, 7 | |

The rule allows six. A lasting ring from a later call gains nothing, since it pays the later allowance and a dearer seed. The first ring has paid neither. Keeping it also bounds what calls can cost: once a fresh ring is no better than that one, calls cease.

With crews that do not rely on members with a miss, the final rules make **105, 104 and 98** at 2% a minute, and 94 at 10%.

Long runs of the model show the same end of the calls. Both have 2% turnover, and their figures are from 1,100 s on.

| Members, batch and length | Release 0.5.0: batches a second, calls, last need | Now, with helpers too |
|---|---|---|
| 100, 0.2 s, 12 hours | 3.6, 601, 13 | 8.3, 17, 8 |
| 300, 1 s, 6 hours | 2.0, 181, 18 | 4.8, 24, 15 |

## What spare members gain in the simulator

These runs have the peer's own code on simulated links, with helpers in both columns. Each figure is one run.

| Case | Without spares | With them |
|---|--:|--:|
| `thin-attacked`, seed 0: mean step from the fifth on, where a calm one takes 4.2 s | 6.7 s | **5.5 s** |
| The same, seed 1, where a calm one takes 4.5 s | 6.0 s | **5.5 s** |
| `home-attacked`, batches a second | 20.3 | 19.6 |
| The same, once crews no longer relied on members with a miss | 21.8 | 21.6 |
| `uneven`, seed 0 | 14.3 | 13.0 |
| `uneven`, seed 1, once crews no longer relied on members with a miss | 13.7 | 13.9 |

So they pay where ever new members fail, and cost a little where the bench would have dealt with the same few. Among unlike machines they show no gain. We also tried to add no strain for a failure that benches its culprits. That gave 20.1 in `home-attacked`, but crews that do not rely on such members made it needless.

## The simulator at 1,800 members

A first profile had a fifth of the start in a median of all links' heights, which each peer took after every status. In an attacked step, two fifths went to weighing all earlier offers of a part again for each new one. Both cost real peers too, and both are gone: the second takes 6.5 times fewer estimates, with the same orders. The simulator also let one attacker send 400,000 messages a second, and now drops broadcasts beyond 10,000 copies a second.

The rest is flat, at about 150 microseconds for a message on a busy machine. Huge pages gained 4%. **So `collective` still does not finish its 100 steps in a useful time.** With attacks from step 2 on, and before the cure for offers, it took 5 minutes to start, 8 for the first step, and 24 and 17 for two attacked ones, in 8 GB. We then stopped it. Those two counted all 1,800 batches, in 12.1 and 11.9 simulated seconds. The peers sent 26 and 36 million messages in them, counting those that were dropped. All 100 steps would take over a day on one core, so the simulator would have to use many.

## Other things that lost

| Idea | Result |
|---|---|
| Take sleepers out of a ring | Not built. Attackers can hide honest members from the ledger, and would choose which, so it breaks the odds |
| An even price for all crews' seeds | It saves up to 2.3 of 13 doublings if 15% of a large crew are missing, and costs 1.2 if 2% are. That is one signer at most |
| No crew after one tick of silence | 111 against 99 in one early run, and no clear gain later. But one hostile leader can hide a third of the voters for a tick, and so choose who works |
| Expect the next seed to cost half of the last one's price | One dear seed then kept 100 members at a need of 11, where 8 was possible. Now three in a row must be dear |
| Twelve points of strain for a failure in any swarm | With batches of 1 s, 100 members under the worst attack kept 49% of their calm rate, against 59% with six points, though two other seeds showed no difference. Spares also hide those who withhold from the bench. So a failure counts one point for every two crews |
| A gentler decline of the allowance | By the formula it gains one doubling at the ten-thousandth call, and loses at the hundredth |

## What the best liar does now

- **Leave gaps in each new ring.** Two teams that take turns got at most one further call among 54, 100 or 400 members in one to two hours of the model. Whatever gain is feigned, calls come only about once in four minutes.
- **Keep the strain high,** by breaking a crew now and then. The spares then cost at most 36% of the speed. That takes one more ally in a crew than it has spares.
- **Make seeds dear,** by withholding in every crew. The present ring then stays.

## What stands in the way

- **Members that never sign use up the spares.** A crew that succeeds gives no miss, so they stay in it. In the model they are over half of those who are missing from a crew. Crews could count them as gaps, but the ledger does not show late shares reliably enough. That is untried.
- **Later rings are dear.** The model's seeds cost up to 2^25, and its rings needed 13 to 21 signers where the first needed 10.
- **A failed crew costs 13 s of a step of 17 s** in the model, since its helpers repeat a job of 50 batches. That happens in one step of eight.
- **The number of crews rises only at intervals** ([rule 15](../docs/specification.md#a-try)), so a fresh ring may keep the old one's few crews for ten steps. A shorter interval gained 1 to 4%.
- **A single newcomer still waits for the next ring,** since it could choose its place in the present one. An eighth more members bring a call, and any gain does after an hour.
