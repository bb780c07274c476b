# Crews on a ring: the rules of format 7

The rules are in `src/swarmgrad/protocol/rules/`, and their tests in `tests/protocol/`.

## The problem

Format 6 has three ways to step, and agreement is fused with all of them. A vote waits for a download, and a change of voters ends an exchange. Among 1,800 real peers, steps took 50 s and then stopped. Its `protocol/` has 27,000 lines.

## The design

1. The members that are ready to train are shuffled, rarely, into a **ring**. Signers who stand close together in it are almost never all hostile, and are then **enough**. The less close they stand, the more are needed (`odds.py`, `ring.py`).
2. Each **try** at a step cuts **crews** from the ring. Every member of a crew computes the same job, and signs the root of its result. Enough signers make a **certificate** (`dealing.py`, `tallies.py`).
3. The certified updates are the **plan**. Each crew clips and adds up one column of them, and any signers who are enough can certify that slice. The **step** holds those certificates, and a quorum's word that it has stored the slices (`tries.py`, `steps.py`).
4. A deadline ends a phase only after a quorum has signed it and several different leaders have each made a block. So no leader can decide who was late (`closing.py`).
5. Being late adds to a score, and the worst sit out. A share that differs from a certified root puts its signer on notice. Only a wrong share from within a notice bans, and honest code signs none then (`workers.py`, `evidence.py`).
6. Unused batches return to the front of one queue, and a step's sum is always divided by the same number. So every batch counts once at one weight, or the ledger names it (`queue.py`).
7. The ledger ticks by itself. Each block chooses the voters of the block after next, by one rule (`seats.py`).

Crews that last were rejected on counting models. A leader that deals them can try 2.3 million pools, or leave out 23 honest members, to capture a crew of 14 among 1,000. Dealing only the broken crews again lets attackers capture one in about 30 deals.

## What changed while the rules were written

| First draft | Now | Why |
|---|---|---|
| No crew works until a call has drawn a seed. Without a ring, f + 1 members draw it | A **plain ring** serves at once. It spends no odds, since its crews have f + 1 members, and its first crew draws | Attackers can refuse the first call again and again. See the table below. Swarms of up to about 38 members now never call at all |
| The present ring's first crew always draws | A ring with no room for a liar is dropped once the census has such room | With `least_signers = 1`, a founder that had trained alone would have drawn the first large ring's seed by itself, and could have chosen the order |
| The seed is the hash of the drawers' summed signatures | It is the hash of the signatures in the drawers' order | Two allies with opposite keys can make a partial sum that is no valid point |
| One result, "none", for a task that fails and for data that is missing | Two results. Only a batch that fails three times is given up | An outage, or a hostile source, could otherwise make a run drop data |
| Postponed batches have no limit | No new batch is dealt while too many wait | An outage would have moved the whole data set into the state |
| A run whose task always fails goes on for ever | The ledger records its end | A restarted peer then learns that the others have given up |
| A member counts only for the first result that the ledger shows | It can also join a result that a mate has signed | A member whose data came late can still complete its crew's certificate. The state stays bounded |
| The need falls to the number of free members | It falls to the number that want to train | One of two friends would have trained unchecked whenever the other had missed a deadline |
| A list of voters passes if its heard members are a quorum | They must not be leaving, and must have been heard within one tick | Four leavers of five would have handed the run to a voter that had just died |
| A run can shrink to one voter | It keeps two while it has two members | No step may rest on one key and one disk. The price is that a pair pauses whenever one of them is away |
| Seven kinds of entry by which a member speaks of itself | One profile | A peer only has to compare its wish with the ledger's record. One rule against replays covers everything |
| A tally's signers are a bitmap of all members | They are a list | Among 1,800, the two blocks of a step fell from 68 and 59 kB to 33 and 24 kB |
| Voting twice gets a member banned | It does not | Agreement is safe without that evidence |
| A member that states far more time than the others is never in the ring | It is admitted if there is no crew without it, and only the deadline is limited | Two trainers of 1 s and 3 s among seven members made no step in 5,000 s. Raising the limit with the idle time would have let attackers double every outage |

The first seed, while 15% refuse every call in turn, with three seeds. Without the plain ring, no batch would have counted in this time.

| Members | Calls | Seconds | Batches counted meanwhile |
|---|---|---|---|
| 100 | 6, 5, 5 | 27, 22, 22 | 100, 100, 100 |
| 1,000 | 19, 29, 28 | 92, 142, 137 | 480, 720, 720 |

## The rules under attack

`tests/protocol/swarm.py` plays members second by second against the real rules. It has no network and no gradient: a batch takes 1 s, a block 1 s and an exchange 2 s. So the table shows what the rules allow, and not what real peers will reach. Each cell is the share of the calm rate, from one seed, over 60 steps, or 30 among 1,000. A step holds a batch for each member.

| 15% of the members | 7 | 20 | 100 | 1,000 |
|---|--:|--:|--:|--:|
| sign nothing, and keep saying that they are ready | 94% | 81% | 68% | 69% |
| do not vote or lead either | 79% | 69% | 63% | 65% |
| break crews and calls in turn | 94% | 81% | 67% | 57% |
| sign at the last moment | 56% | 60% | 72% | 76% |
| claim the quickest machines, and sign no slice | 71% | 75% | 84% | 90% |
| state 50 days for a batch | 100% | 86% | 83% | 85% |
| come and go to force calls | 100% | 95% | 83% | 80% |
| refuse every call in turn | 100% | 100% | 91% | 90% |
| lie | 95% | 81% | 76% | 58% |
| sign two roots | 100% | 86% | 84% | 82% |
| as leaders, leave out all honest entries | 100% | 100% | 99% | 100% |
| do that, sign late, and break crews and calls in turn | 94% | 80% | 66% | 57% |

No lie counted, no honest member was convicted, and no try failed twice in a row. With half of the honest asleep, swarms of 20 and 100 kept stepping under every attack. A swarm of 7 paused, since its four waking members are no quorum of its floor of seven seats.

Applying a block among 1,800 members took 10 ms for a tick, 29 ms for the tallies and 33 ms for the step, without the signatures and on a busy machine.

## A review by an adversary

A second reader went through every rule as the adversary would. Its tests are in `test_adversary.py` and `test_entries.py`, and [old-attacks.md](old-attacks.md) lists the scenarios. It found no way to make a lie count, to choose a seed, to ban honest code, to fork, or to lose a batch. Four rules changed.

| What failed | The rule now |
|---|---|
| Allies who were most of a crew said that its data was missing. That can convict nobody, and only their honest mates got the miss. So they vetoed every try for nothing, and the honest filled the bench | While a mate has a root, nobody is excused for having none |
| A swarm of up to about 38 never draws a seed, so the organizer can pick a run's id that lets its allies lead in a row. Once in each turn of the order they closed a try alone, and gave all the honest a miss | The leaders' order also changes every 256 blocks |
| An application counted as a sign of life when it entered a block. A leader could hold back five for 50 s, and then give five seats of twelve to volunteers who had given up | It counts from the block that it names, like an announcement |
| A trial's crew earned credit if another crew of that try had the same job | Trials earn none |

These runs have 390 steps and one seed. The allies come first in the leaders' order and in the plain ring. Rates are batches a second over the last 130 steps.

| Attack | Members | Calm rate | Before: rate, honest benched, worst honest score | After |
|---|--:|--:|---|---|
| Veto where they are most of a crew | 20 | 3.33 | 1.15, 3 of 3, 95 | 2.84, 1 of 3, 2 |
| The same | 34 | 3.78 | 1.47, 5 of 5, 62 | 3.08, 1 of 5, 2 |
| Close a try alone | 34 | 3.78 | 2.55, 5 of 5, 16 | 3.08, 0 of 5, 1 |

The first change has a price. If a batch really fails and one attacker signs a made-up root for it, the whole crew now gets a miss, where only the attacker did. Excusing all who have a root was rejected, since that attacker would then pay nothing.

Two other cures for the leaders' order were considered and not built. Closing by f + 1 leaders until there is a seed would take 151 blocks for each refused first call among 1,000. Hashing the seed itself anew would also change every member's neighbours.

**Steering.** Each batch pulls the model by a normal amount, and the attackers veto every job that pulls the wrong way. The figures are totals over the run, in deviations of one batch's gradient, from one seed.

| Members | Steps | Batches delayed | Their pull, had they been dropped | Largest shift at any time |
|---|--:|--:|--:|--:|
| 20 | 3,000 | 108 | 1.9 | 0.21 |
| 20, with every miss forgiven at once | 3,000 | 6,270 | 96.5 | 0.39 |
| 100 | 2,000 | 1,528 | 4.1 | 0.23 |

**What held.** A drawer's real signature has no second form: the library refuses a point of small order added to it, the prime added to its coordinate, and changed flags. No changed field of any entry was accepted without its signers, raised another error than `Invalid`, or changed the draft before its refusal. In 200 random mixes of attacks and sleep among 3 to 60 members, steps always resumed once the honest woke. Sixteen such mixes are tests.

## Wrong guesses

- We expected a few gaps to make a new ring worthwhile. With 12 gaps among 300 members, the old ring had 33 crews and a new one would have had 32, because each call has smaller odds to spend.
- We expected leaders that leave out the honest to cost something. They cost nothing here, since the next honest leader adds everything a block later.

## Not built or not shown

- The first state of a successor, with its bans, credit and place in the data.
- Deadlines, and when a leader hurries, are the peer's policy. The test swarm has its own version of both.
- An organizer that tries very many run ids can still put its allies in a row in the first few orders of leaders. That gives the honest some misses, but cannot make a lie count.
- If `least_signers` is over f + 1, the limit on the pace can still leave too few members for a crew, and without a try no setback raises it.
- A job's name does not include the number of columns, and a trial may have another number than its first try. So an update's root must not depend on it, or honest members would be convicted.
- Convictions never lapse. A task that is flaky on every machine puts more and more honest members on notice for good.
- A sign-up key's unused day stops counting when it ends. Attackers who came first are then all the newcomers if nobody else came. They could as well have used the whole day, so such a key is only as safe as its daily limit is small beside the roll.
- Once the backlog is full of batches that nobody can get, no other batch is dealt until the data is back or an amendment replaces it.
