# Late jobs

**Status: current.** Who does the work of a crew that is short of signers, and what may its members' silence cost them? The rules are 15, 17, 18, 24 and 25 of [the specification](../docs/specification.md). All figures are simulated and from seed 0, unless they say otherwise.

## The problem

At revision 1 a step goes on without a job that has no certificate. That has three costs.

- **A veto changes the step.** The batches return and are rounded afresh, so attackers [choose among rounding errors](bugs/trainers-rounding-is-a-choice.md).
- **The only defence was a bench of 128 steps.** Among 1,000 real peers it held 92 honest members and 21 attackers.
- **Each late crew costs a deadline and a closing** before the exchange can begin. Among 100 peers under `last-moment`, every step took twice the calm time.

A spoilt job has nearly all its signatures, and its inputs are already on their way. So the least that it must cost is one more job by two or three members, beside the exchange. That is the limit: a step of the longer of two jobs and one job with its exchange, and the same bytes.

## The race

Each cell has the batches a second, and the seconds of steps 4 to 7. The attack begins at step 4. All cases have 100 peers and ran for 10 steps, or 14 in the last column. In the first a batch takes 0.15 to 0.2 s. A calm step takes 5.4 s there, and 4.6 s in the others.

| Design | `home-attacked` | `thin-attacked` under `last-moment` | `thin-attacked` |
|---|---|---|---|
| The step goes on without the job (993bb52f) | 13.2; 9.5, 9.1, 6.5, 5.5 | 12.6; 9.3, 10.5, 9.5, 8.6 | 15.8; 9.8, 7.1, 8.1, 5.1 |
| [The job counts in the next step](late-job-counts-next.patch) | 13.3; 9.1, 9.1, 6.8, 5.6 | 12.0; 9.9, 10.3, 9.7, 9.3 | 15.5; 9.5, 7.4, 8.6, 5.6 |
| [The next crew repeats it](whole-crew-repeats.patch) | 15.6; 8.8, 6.5, 9.0, 6.6 | 18.6; 7.0, 5.5, 7.0, 5.6 | 17.2; 7.6, 8.0, 7.2, 5.1 |
| A few neighbours repeat it, and the exchange waits for them | 14.5; 10.9, 6.5, 10.7, 6.5 | 18.8; 7.6, 5.1, 6.9, 5.4 | |
| **A few neighbours, and the exchange begins on the crew's majority** (3323f5d9) | 15.7; 8.7, 6.5, 8.8, 6.6 | 19.0; 6.9, 5.5, 6.8, 5.2 | 17.5; 7.7, 7.5, 7.0, 6.0 |
| **That, and members with a miss are extras** | 16.3; 8.6, 6.6, 6.4, 5.5 | 19.8; 6.9, 5.3, 5.4, 4.5 | 17.6; 7.6, 7.9, 7.3, 6.5 |

The patches apply to 3323f5d9. The last row also has a few later commits, without which its first and last cells were 15.6 and 17.2.

**Counting the job in the next step loses twice.** It keeps the deadline and the closing, although our prototype spared it the wait after a second veto. And a veto still decides which slice the update is rounded in, so by reading it remains a choice. We did not measure that.

**A whole crew is as quick as a few neighbours,** since the simulator gives each peer its own processor. It asks about twice as many members, and each also fetches a column. We kept the few. The third row also adds its shares to the crew's, and begins on the majority.

**Beginning on the majority hides the repeat.** Without it a spoilt step was slower than before, though full. With it, attackers who have every job repeated (`straggle`) made steps of 6.3 s against 5.6.

**Extras matter most among many crews.** Spare members hid the attackers from their misses, and some crew still failed in every step. Among 300 peers under `last-moment` with turnover, whose calm step takes 5.5 s, steps 4 to 8 took:

| | Batches a second | Seconds |
|---|--:|---|
| Revision 1's rules (1f7bb526) | 25.4 | 16.2, 12.2, 12.4, 16.0, 13.5 |
| Helpers | 26.9 | 15.0, 13.4, 15.2, 14.0, 9.2 |
| Helpers and extras | 35.1 | 13.2, 11.8, 8.3, 8.0, 7.3 |

The rows are from different commits, so they hold other changes too.

## What else attackers could choose

With full steps, the bytes still depend on the number of crews, which sets the jobs and the columns. Attackers move that number by coming and going. A fixed number of jobs would double a step whenever one crew too few is there. A seed from a later block would be a choice among certificates. So the number falls at once, and its rises are rationed (`rules/width`).

`lab/regrouping.py` counts what is left with the real codec, for attackers who know each width's errors beforehand. These are shifts in a step over 640 steps, and the bound is 0.001.

| Members | No ration, single steps and rounds | A change in 64 / √B steps | **In 128 / √B steps,** two seeds |
|--:|---|---|---|
| 8 | 0.0032, 0.0050 | 0.0009, 0.0012 | 0.0006 to 0.0007, 0.0007 to 0.0009 |
| 20 | 0.0022, 0.0048 | 0.0008, 0.0011 | 0.0005, 0.0007 to 0.0008 |
| 100 | 0.0017, 0.0051 | 0.0008, 0.0010 | 0.0004 to 0.0005, 0.0007 |
| 400 | 0.0014, 0.0048 | 0.0009, 0.0028 | 0.0004, 0.0007 |
| 1,000 | 0.0011, 0.0037 | 0.0005, 0.0012 | 0.0003, 0.0006 |

The first ration let the width rise by half for nothing, which attackers among 400 could bring about. It is now two thirds. The count supposes that attackers look one step ahead, as all our earlier figures do. The first eight changes are free, so a much shorter run has more in each step.

Vetoes themselves no longer take effect. Attackers chose among rounding errors at every chance, and the table has how many jobs they vetoed, how many of those a step then lacked, and the shift of the whole sum. That last figure is mostly the noise of errors that nobody chose.

| Members and steps | They sign after the plan | They sign nothing, and have no bench |
|---|---|---|
| 20, 320 single steps | 68, 0; −0.0001 ± 0.0003 | 158, 0; 0.0002 ± 0.0003 |
| 20, 320 rounds | 166, 0; −0.0003 ± 0.0007 | 148, 0; 0.0010 ± 0.0003 |
| 100, 48 single steps | 51, 0; 0.0001 ± 0.0003 | 20, 0; 0.0005 ± 0.0003 |
| 100, 48 rounds | 63, 0; −0.0005 ± 0.0013 | 20, 0; −0.0003 ± 0.0007 |

Two more seeds of the cell at the bound gave −0.0003 ± 0.0008 and −0.0002 ± 0.0005. At revision 1, all 40 vetoes of the first cell took effect. `benchmarks/steering.py` makes both kinds of figure.

## The bench

A veto now costs only time, so the bench is for speed alone. The second miss benches for 8 steps, each further one doubles that, and eight delivered jobs wear one off.

## Wrong guesses

- **We gave a miss to whoever the helpers had replaced.** A member that was stuck in a download for a second then missed twice, since the swarm no longer waited for it. It now signs that it is late. That word first was *missing*, which an attacker could have had a whole crew certify, so it is now a result that certifies nothing.
- **That word, or a copied root, then excused everything.** An independent test took 14 peers with batches of 2 s to 45% of their rate for good. The overtime now counts leaders as a closing does, and gives the misses then. 20 steps fell from 364 s to 212 s, as under `idle`.
- **We simply delayed the deadline.** But voters replace a silent leader only once they expect a block, so that took longer too. The first deadline now stays, and the ledger shows the overtime.
- **A certificate seemed as good as a tally.** An attacker completed its crew's certificate, and showed it to all but the leader, so nobody helped. Whoever holds one now sends it. That in turn disarmed our own attacks, which leaked their share in a certificate. The figures above are with mended attacks.
- **We asked for more than half of a crew before the exchange began.** With seed 1, four attackers in a crew of eight then made a step of 14.0 s. Half of a crew of eight or more now does, which gave 9.9 s.
- **Helpers seemed free.** A batch cannot be interrupted, so a needless repeat delays the next job, and that brought further pleas and honest misses. So nobody pleads before one job's time, a lone plea waits, and a crew with a share in the ledger is not taken over at first.
- **Short steps had hidden that late members starve.** Their downloads of the last step went behind the exchange, and a step without their jobs let them catch up. Those downloads now go ahead.
- **Helpers could sign any result.** A second reader showed that liars could then certify one honest machine's passing trouble. They now count only for a root.

## What stands in the way

- **A member that goes in the middle of a long job doubles that step.** At revision 1 it cost about two fifths of a step and its crew's batches.
- **An attacker can still sign just before its helpers or the deadline,** and gets no miss. That costs what `last-moment` cost at revision 1, less the exchange in a swarm that begins on majorities. Only spare members help.
- **A job that nobody certifies within the overtime is left for the next step.** That is still a choice for attackers who are also among several turns of helpers, and it costs them a miss.
- **A large swarm waits for the plan's block,** since each member would have to check too many majorities. Among 300 the first attacked step takes 13 s, of which 9 pass before the plan. Among 1,000 real peers under `last-moment`, and before extras, 90% had their update after 6.6 s and the plan after 16.3. That fits one repeated job in nearly every step.
- **In a first attacked step the columns are last.** In `home-attacked` the plan is known after 2.3 s and the inputs after 3.6, but the slices after 7.6, since their helpers must fetch inputs first.
- **The ration can keep crews too large** after much coming and going, by up to two thirds.
