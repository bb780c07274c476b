# Journal

Each entry explains one decision: the problem, what was tried, and why the alternatives lost. Its figures belong to the code of its day, and [the manual](../docs/results.md) has the current ones.
Read [the specification](../docs/specification.md)'s overview first, since the entries use its words. Each bug has a file in [bugs/](bugs/README.md).

## How the design came about

1. **Clipping bounds a lie, but does not remove it.** So the design has always both limited each step and repeated other members' work. See [Starting point](starting-point.md) and [Foundations](foundations.md).
2. **Repeating work needs the same bytes.** Checks with a tolerance either hid lies or punished honest machines. [Exact arithmetic](exact-arithmetic.md) made it possible to [compare hashes instead](one-check.md).
3. **Checking samples is not enough.** A few tiny lies can plant a backdoor, so [every gradient must be checked](backdoor-cures.md) before it counts.
4. **Attackers can choose who is awake.** So the hostile share is counted among [all members](roll.md), and a swarm pauses if too many sleep.
5. **A voter that has lost its disk is as dangerous as a hostile one.** It [votes again](recovery.md) only after the ledger has recorded its return.
6. **One mechanism replaced many.** By run format 6, agreement was entangled with three ways of checking a step, and a swarm of 1,800 stalled. In format 7, [crews on a ring](ring-rules.md) do all computing and checking, and [no vote waits for a gradient](ticking-agreement.md).
7. **Checking has a price.** A whole crew computes each batch, so [a swarm is worth far fewer machines](worth.md) than it has.

The tables below list the decisions that still hold. If one holds only *in part*, a note under its title says what has changed. [Replaced decisions](#replaced-decisions) and [reviews and measurements](#reviews-and-measurements) follow them.

## Decisions that hold

### Keeping lies out

Every member of a crew computes the same job, and a result counts once enough of them have signed its hash. Each peer also limits every slice by itself, in case that check fails.

| Entry | Question | Holds |
|---|---|---|
| [Foundations](foundations.md) | Why a projection, Tendermint's rules, and a protocol without I/O? | in part |
| [Backdoor cures](backdoor-cures.md) | How few lies plant a backdoor, and what keeps them out? | in part |
| [Crews on a ring](ring-rules.md) | What are the rules of format 7, and do they make steps under attack? | yes |
| [Seeds and crew sizes](seeds-and-crew-sizes.md) | How does a large swarm get its shuffle although attackers withhold seeds, and how large are its crews? | yes |
| [Guests in the ring](guests-in-the-ring.md) | How do members come and go without a new ring, and without spending the odds? | yes |
| [Late jobs](late-jobs.md) | Who does the work of a crew that is short of signers, and how short can the bench then be? | yes |
| [Unlike machines](unlike-machines.md) | Where does a step's time go when speeds and lines differ widely, and who should be in the crews? | yes |
| [One check](one-check.md) | Can every task be checked by its roots, with no tolerance at all? | yes |
| [Inexact checks](inexact-checks.md) | Why do tasks that are not exact run in float64? | in part |
| [Computing once](computing-once.md) | Why does one wrong result only suspend a member? | in part |
| [The ladder of convictions](convictions.md) | How can the third wrong result ban a liar, and never a faulty machine? | yes |
| [A second reading of revision 2](reading-revision-2.md) | Does each new rule keep the promises, and leave revision 1 as it was? | yes |
| [Pieces and roots](roots.md) | How can a gradient have one hash for any number of columns? | in part |
| [Slices and radii](slices.md) | How little can format 7 cut from true gradients, and still bound a forged step? | yes |
| [Old attacks on the new rules](old-attacks.md) | Which rule of format 7 answers each earlier attack, and which test shows it? | yes |
| [Attackers for crews](attacking-crews.md) | How do the attackers work now, and what did they find? | yes |

### Agreement and membership

The ledger follows Tendermint's rules and makes blocks whether or not training goes on. Members come and go without disturbing a step.

| Entry | Question | Holds |
|---|---|---|
| [Ticking agreement](ticking-agreement.md) | How does a peer of format 7 agree on blocks, when no vote waits for a gradient? | yes |
| [Quick blocks](quick-blocks.md) | What do blocks cost a step, at any size and under attack? | yes |
| [Hostile leaders and relays](hostile-leaders.md) | What may a hostile leader or relay cost a block, by day and at night? | yes |
| [Round changes](round-changes.md) | When should a voter give up on a leader? | in part |
| [Vote sums](vote-sums.md) | How can one leader hear 1,000 voters? | in part |
| [The roll](roll.md) | Why is the hostile 15% counted among all members, and not among the voters? | in part |
| [Sign-up, crowds and watchers](sign-up.md) | How do strangers get in without the organizer's key, and how many at once? | in part |
| [Joining and leaving](joining-and-leaving.md) | What is in an invitation, and when may a peer go? | in part |
| [Leaving](leaving.md) | How does a leave take seconds, and when must it pause the run? | in part |
| [Evidence before a stop](evidence-before-a-stop.md) | When may a command say that a folder can go? | yes |
| [Lifecycle](lifecycle.md) | When may a peer vote, and when may it stop? | in part |
| [Credit](credit.md) | How does the ledger record each member's work? | in part |
| [Model checking](model-checking.md) | Do the locking and membership rules hold? | in part |

### Recovery and storage

Peers prune their history, so each block names a state from which a newcomer can start. A peer never trusts its own disk to be current.

| Entry | Question | Holds |
|---|---|---|
| [Deleting files](deleting-files.md) | What may be deleted, and on what evidence? | yes |
| [Filling gaps](filling-gaps.md) | How does an archive find the steps that it lacks? | yes |
| [Copies and reboots](copies-and-reboots.md) | How is a restored quorum told from one that has rebooted? | in part |
| [Power cuts](power-cuts.md) | Why did a large swarm need minutes for its first step after a general reboot? | yes |
| [Recovery](recovery.md) | When may a peer that lost its disk vote again? | in part |
| [The old faults, against the new peer](faults-on-the-ring.md) | Which of the old fault tests did format 7 fail, and what does it do worse? | yes |
| [The signed state](signed-state.md) | What must a block name, so that a ledger can be pruned and later verified? | in part |
| [Joining from a snapshot](snapshots.md) | How does a peer know that a state is true, without the blocks before it? | yes |
| [Pruning](pruning.md) | What does a peer keep, so that a run can last for months? | yes |
| [Checkpoints](checkpoints.md) | When to write one, and how does a slow newcomer get it? | in part |
| [Outrun](outrun.md) | How does a newcomer catch a swarm that steps faster than messages travel? | yes |
| [Pack files](pack-files.md) | How are tensors saved? | in part |
| [Offline verification](offline-verification.md) | What may `verify` call missing? | in part |

### The network

Receivers order each part from whoever can deliver it first. Members behind NAT punch links where they can, and use several relays where they cannot.

| Entry | Question | Holds |
|---|---|---|
| [Offers](offers.md) | How do inputs and slices travel among crews? | in part |
| [Waits on home links](home-waits.md) | What do members behind NAT wait for in a step, and which waits could be removed? | yes |
| [Bounded estimates](bounded-estimates.md) | How are timeouts measured, so that no liar and no single sample can raise them? | yes |
| [Waits of an exchange](exchange-waits.md) | Why did members on slow links ask for parts too early, and what ended that? | yes |
| [Collectors without hubs](hubs.md) | How do votes travel among thousands of members, when most relays may be hostile? | yes |
| [Behind NAT](behind-nat.md) | What power do members with open ports have, and what limits it? | in part |
| [Budgets](budgets.md) | What may a peer keep, pass on and look up for others, and does that fit 270 liars? | yes |
| [Floods on real swarms](floods-on-real-swarms.md) | How many steps do 7 and 44 real peers keep under the attacks on budgets and orders? | in part |
| [Hole punching](punching.md) | How do peers behind NAT carry their share, and what of pairs that cannot link? | in part |
| [Addresses and guests](addresses-and-guests.md) | When is an address believed, and whom does a peer serve? | yes |
| [Link layer](link-layer.md) | Where does the CPU go, and how do votes pass tensors? | yes |
| [Real lines](real-lines.md) | What does TCP cost that emulated links hide? | yes |
| [Download timeouts](download-timeouts.md) | Is that source silent, or is my link slow? | yes |

### Arithmetic

All arithmetic gives the same bytes on every machine. These entries say how it became quick and compact as well.

| Entry | Question | Holds |
|---|---|---|
| [Exact arithmetic](exact-arithmetic.md) | How can strangers get the same gradient bytes, without paying much for it? | yes |
| [Exact local steps](exact-steps.md) | How near can an exact local step come to the best plain PyTorch? | yes |
| [Native kernels](native-kernels.md) | What made the arithmetic fast, with the same bytes everywhere? | in part |
| [A peer's processor time](arithmetic-of-a-step.md) | Where does a step of format 7 spend it, from 10M floats to 1.3B? | yes |
| [Data path](data-path.md) | Where do the CPU and the memory go at 10M floats? | in part |
| [Memory](memory.md) | How does a peer with 1.3B parameters fit a gaming PC? | in part |
| [Rounding](rounding.md) | How are values packed into a few bits? | in part |
| [Six bits](six-bits.md) | May single steps send fewer than eight bits? | yes |

### Learning

A step either takes one gradient from each crew, or a *round* of several local steps. Rounds send far less, but are allowed only for tasks on which they have been measured.

| Entry | Question | Holds |
|---|---|---|
| [What a swarm is worth](worth.md) | How much sooner than one machine does it reach a loss, and what should `init` choose? | yes |
| [The size of a step](step-size.md) | How many batches does a step get, and when does a run end? | in part |
| [Idle weights](idle-weights.md) | How does a run skip a weight that has no gradient? | yes |
| [Short steps](short-steps.md) | What does the optimizer do when a step is not full? | yes |
| [Overlap](overlap.md) | Should computing overlap the exchange? | in part |
| [Local steps](local-steps.md) | How many bytes do rounds of local steps save? | in part |
| [Teaching more with each round](better-rounds.md) | What does a round lose by starting without the optimizer's history, and how much can it regain? | yes |
| [Settings of rounds](round-settings.md) | Do the tuned momenta of rounds hold on other models? | yes |
| [Moments in rounds](moments-in-rounds.md) | How do AdamW's moments begin in a round? | in part |
| [Rounds where measured](rounds-where-measured.md) | Which tasks may train in rounds, and why can no race decide that? | yes |
| [No inexact rounds](no-inexact-rounds.md) | Why do rounds need an exact task? | yes |
| [Fine-tuning](fine-tuning.md) | Why did rounds lose on pretrained models? | yes |
| [Momentum](momentum.md) | Why did SGD diverge where PyTorch converges, and what stops that without helping liars? | yes |
| [Divergence](divergence.md) | When has a run failed, and which step is still good? | yes |

### Tasks and data

A stranger must be able to repeat any gradient. So `init` tests a task before it founds a run, and the run accounts for every batch.

| Entry | Question | Holds |
|---|---|---|
| [Tasks](tasks.md) | How can a stranger repeat a gradient? | in part |
| [Hidden state](hidden-state.md) | What can a task depend on besides its batch, and how is that detected? | in part |
| [The loop test](loop-test.md) | How can `init` know that a script trains in a swarm as it does alone? | yes |
| [Reading a script's source](loop-source.md) | How can that test fail closed, and how many sound scripts does it then refuse? | yes |
| [Ordinary scripts](ordinary-scripts.md) | How do Adam's decay, a list of batches and a fixed batch size reach a swarm? | yes |
| [Recipes](recipes.md) | How does somebody else's optimizer, data folder or chat template get into a run? | in part |
| [Quick founding](quick-founding.md) | Where does the time of `init` go? | yes |
| [Reading data](reading-data.md) | Which fields of a record are trained on, what does a chat template drop, and how much is held out? | yes |
| [Streaming data](streaming-data.md) | Who holds which data, and how is it checked? | in part |
| [Data for crews](crews-data.md) | How do crews get their batches, and what happens to those that are missing? | yes |
| [Left out](left-out.md) | How does a run account for its data, and when has it failed? | yes |
| [Exports of a fine-tune](exports.md) | How does every loader get the model that was trained? | yes |
| [The fine print of tasks](fine-print-of-tasks.md) | Which rare rules for tasks, scripts and data does the manual leave out? | yes |

### Changing a run

Settings change by a quorum's consent. Anything else, such as a new run format, makes a new run that starts from the old one's model.

| Entry | Question | Holds |
|---|---|---|
| [Amendments and upgrades](amendments.md) | How do a run's settings and rules change while it trains, and how do members migrate without a common stop? | in part |
| [Mild amendments](mild-amendments.md) | Which changes of the optimizer may a peer accept without asking its owner? | yes |
| [Successors claim nothing](successors-claim-nothing.md) | How can members move to a new run without knowing where the old one ended? | yes |
| [Successors in format 7](successors-in-format-7.md) | Who sits first, and how does an old epoch go on in a new order? | yes |
| [Migration](migration.md) | How do strangers change the rules of a run that has begun? | yes |
| [Reading run format 4](format-5.md) | How much of the old rules must a migration keep? | yes |
| [Reading run format 5](format-6.md) | Can one frozen reader serve two formats, and how do rounds become single steps? | in part |
| [Reading run format 6](reading-format-6.md) | What can be read of a folder without its rules, and what is dealt again? | yes |
| [The switch to format 7](the-switch.md) | How did the new step replace the old one, and where is the old code? | yes |

### Tools, tests and the manual

| Entry | Question | Holds |
|---|---|---|
| [Monitoring](monitoring.md) | How to watch a peer without slowing it? | yes |
| [Exports and doctor](exports-and-doctor.md) | How are checkpoints published on a schedule, and a machine tested before it joins? | yes |
| [Local launcher](local-launcher.md) | How do a thousand peers start on one machine? | yes |
| [Running the tests](running-the-tests.md) | Why did the suite fill the disk, and how is it staged? | yes |
| [The manual](manual.md) | What belongs in the manual, and which lesser limits does it leave out? | yes |

## Replaced decisions

None of these describes today's product. They record what was tried and why it lost. Commit 8c65cc67 has the code of format 6, and the scripts that measured it. An entry names the commit of anything older.

| What was replaced | By | Entries |
|---|---|---|
| Members stood in a *grid*, and each owned a *tile* of the sum, which others attested | [crews](ring-rules.md) that add up columns | [Topology](topology.md), [Grid and agreement](grid-and-agreement.md), [Narrow columns](pieces.md), [Tile audit](tile-audit.md), [Tile checks](tile-checks.md), [Tile duty](tile-duty.md), [No owners where few train](direct.md) |
| The ledger recorded members' speeds, and fixed routes and waits followed the grid | [offers](offers.md) and [collectors](hubs.md) | [Speeds](speeds.md), [Slow uplinks](slow-uplinks.md), [Spreading](spreading.md), [Waiting](waiting.md), [Silent peers](silent-peers.md), [Attacked steps](attacked-steps.md), [The busiest peer](busiest-peer.md) |
| *Audits* repeated a sample of gradients, within a tolerance | [comparing every gradient's hash](one-check.md) | [Audit policy](audit-policy.md), [Audit thresholds](audit-thresholds.md), [Gradient audit timing](gradient-audit-timing.md), [Claims](claims.md), [Fitted models](fitted-models.md) |
| One member computed each gradient, and a *line* of checkers repeated it | [crews](ring-rules.md) | [Lines](lines.md), [Late lines](late-lines.md), [Checked rounds](checked-rounds.md), [Few trainers, and spare checkers](crews.md), [Rounds in one turn](one-turn.md), [Steps far apart](far-steps.md), [Attacks on lines](attacks-on-lines.md) |
| Members accused each other, and *juries* judged | [convictions by certificates](ring-rules.md) | [Evidence and juries](evidence-and-juries.md), [Juries of newcomers](juries-of-newcomers.md), [Trial cost](trial-cost.md) |
| Votes waited for a step, and extra blocks called *beats* changed the voters meanwhile | [a ledger that ticks by itself](ticking-agreement.md) | [Beats](beats.md) |
| Members chose their batches' sizes, and carried unused gradients and rounding errors forward | [one queue and a fixed step](step-size.md) | [Batch size](batch-size.md), [Steering by choice](steering.md) |
| Values were rounded in rotated blocks, and the radius followed each member's inputs | [rounding by size](rounding.md) and [radii from slices](slices.md) | [Precision](precision.md), [Radius](radius.md) |
| Peers signed work on a step before the last was committed | [working ahead without signing](home-waits.md#the-second-pass) | [Looking ahead](looking-ahead.md) |
| The ledger was never pruned | [pruning](pruning.md) | [Ledger growth](ledger-growth.md) |
| Two formats shared the network code during the switch | [one format](the-switch.md) | [Interfaces](interfaces.md) |

## Reviews and measurements

These record what was found in the code of their day, so their lists of open points may be out of date. [Limits](../docs/limits.md) has what is open now.

| Subject | Entries |
|---|---|
| Before the design | [Starting point](starting-point.md) |
| The promises, checked in each format | [Independent check](independent-check.md) |
| Release 0.6.0 | [The last result of each case](case-results.md), [What the fixes cost](cost-of-the-fixes.md) |
| Format 7 | [Where the time goes](where-the-time-goes.md), [The hard cases among 1,000 real peers](hard-cases-at-scale.md), [Missed aims](missed-aims.md), [More figures](more-figures.md), [Review of the quick rules](review-of-the-quick-rules.md), [The fault tests of format 7](fault-tests-of-format-7.md), [Where the time of home-attacked goes](headline-time.md) |
| Speed of earlier formats | [The results of format 6](results-of-format-6.md), [1,800 peers in format 6](collective.md), [Earlier speeds](earlier-speeds.md), [Baseline](baseline.md), [Scaling figures](scaling-figures.md), [The wide-area benchmark](wide-area.md), [Processor time](processor-time.md), [Message path](message-path.md), [BLS costs](bls-costs.md) |
| Mechanisms and sleeping members in format 6 | [Mechanisms](mechanisms.md), [Days and nights](nights.md) |
| Models of cost | [Cost model](cost-model.md), [What the simulator charges for](simulated-costs.md) |
| Attacks on earlier formats | [Hostile peers](hostile-peers.md), [Robustness, measured](robustness-figures.md), [A walk through all messages](walk.md), [Protocol review](protocol-review.md), [Second protocol review](second-protocol-review.md), [Third protocol review](third-protocol-review.md), [Review of lost disks](review-of-lost-disks.md), [Review of trials](review-of-trials.md), [Attacking the rules of format 6](review-of-format-6-rules.md) |
| Learning as PyTorch does | [Learning gap](learning-gap.md), [Parity](parity.md), [Spectral norm](spectral-norm.md), [Fresh scripts and data files](fresh-scripts-and-data.md), [Review of the fixes to optimizers](review-of-optimizer-fixes.md), [Review of the fixes to data and scripts](review-of-data-fixes.md) |
| An idea that was raced and not built | [Sketches](sketches.md) |
| Following the manual as a user | [A newcomer's hour](a-newcomers-hour.md), [Breaking it from the defaults](outside-review.md), [Backups, addresses and uneven machines](second-outside-review.md) |
| Tests and libraries | [Changed tests](changed-tests.md), [Luck in tests](luck-in-tests.md), [Known bugs without a file](review-of-known-bugs.md), [Library review](library-review.md) |
