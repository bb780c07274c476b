# Journal

Why each design decision was made: the problem, what was tried, and what lost. Figures here belong to the code of
their day, and [docs/](../docs) has the current ones. A rival that was built is named by its commit, where its
scripts are too. The scripts that measured format 6, such as `journal/nights.py`, are in commit 8c65cc67.
Each bug has a file in [bugs/](bugs/README.md), whose index lists the open ones.

## Read these first

1. [Starting point](starting-point.md): why clipping alone is not enough.
2. [Foundations](foundations.md): the three choices that the rest stands on.
3. [Crews on a ring](ring-rules.md): how every gradient is checked before it counts.
4. [The roll](roll.md): who may vote, and why a swarm pauses when too many sleep.
5. [Exact arithmetic](exact-arithmetic.md): what lets a check compare hashes.
6. [Backdoor cures](backdoor-cures.md): why checking only samples failed.
7. [Ticking agreement](ticking-agreement.md): why no vote waits for a gradient.
8. [Slices and radii](slices.md): how little is cut from true gradients.
9. [Recovery](recovery.md): how lost disks forked the ledger, and the rule that ended it.
10. [The old faults, against the new peer](faults-on-the-ring.md): what format 7 does worse than format 6.

## All entries

| Status | Meaning |
|---|---|
| current | The decision holds, although details may have moved |
| changed in part | Some of it holds. A note under its title says what does not |
| reversed | The product now does otherwise. A note under its title links to the replacement |
| review or measurement | What was found in the code of its day. Its list of open points may be out of date |

| Entry | Question | Status |
|---|---|---|
| [Starting point](starting-point.md) | What was measured before the design, and what did its first draft get wrong? | review or measurement |
| [Foundations](foundations.md) | Why a projection, Tendermint's rules, and a protocol without I/O? | changed in part |
| **The shape of a step** | | |
| [Crews on a ring](ring-rules.md) | What are the rules of format 7, and do they make steps under attack? | current |
| [Seeds and crew sizes](seeds-and-crew-sizes.md) | How does a large swarm get its ring although members withhold, and why are its crews larger than they must be? | current |
| [Old attacks on the new rules](old-attacks.md) | Which rule of format 7 answers each earlier attack, and which test shows it? | current |
| [Waits of an exchange](exchange-waits.md) | Why did calm swarms and slow lines flood themselves, and what ended that? | current |
| [Offers](offers.md) | How do inputs and slices travel among crews, and what does a member state of its speed? | current |
| [Waits on home links](home-waits.md) | What do members behind NAT wait for in a step, and which waits could be removed? | current |
| [Collectors without hubs](hubs.md) | How do votes and letters travel among thousands, when most relays may be hostile? | current |
| [The size of a step](step-size.md) | How many batches does a step get, and when does a run end? | changed in part |
| [Slices and radii](slices.md) | How little can format 7 cut from true gradients, and still bound a forged step? | current |
| [A peer's processor time](arithmetic-of-a-step.md) | Where does a step of format 7 spend it, from 10M floats to 1.3B? | current |
| [Six bits](six-bits.md) | May single steps send fewer than eight bits? | current |
| [The old faults, against the new peer](faults-on-the-ring.md) | What failed when format 7 met the fault tests of format 6, and what is worse than before? | current |
| [Ticking agreement](ticking-agreement.md) | How does a peer of format 7 agree on blocks, when no vote waits for a gradient? | current |
| [Interfaces](interfaces.md) | How do two formats share the network, the loader and the sync code? | reversed |
| [Topology](topology.md) | A grid, or a flat butterfly? | reversed |
| [Grid and agreement](grid-and-agreement.md) | Can one certificate prove both agreement and audit? | reversed |
| [Narrow columns](pieces.md) | How few tiles can a committee do with, and who should send them? | reversed |
| [Pieces and roots](roots.md) | How can a gradient have one name on every grid, and what does that cost? | changed in part |
| [Speeds](speeds.md) | How can strangers agree on whose uplink is quick? | reversed |
| [Slow uplinks](slow-uplinks.md) | How can a gradient count that cannot arrive within its step? | reversed |
| [Tile duty](tile-duty.md) | Should an owner that keeps missing steps rest? | reversed |
| [Behind NAT](behind-nat.md) | What power did being dialable give, and what takes it away? | changed in part |
| [Hole punching](punching.md) | How do peers behind NAT carry their share, and what of pairs that cannot link? | changed in part |
| [Addresses and guests](addresses-and-guests.md) | When does an address count, where may it aim a peer, and who is served? | current |
| [Waiting](waiting.md) | How long to wait, and for whom? | reversed |
| [Attacked steps](attacked-steps.md) | Where does an attacked step's time go? | reversed |
| [Silent peers](silent-peers.md) | Where did the time go when 15% said nothing? | reversed |
| [Looking ahead](looking-ahead.md) | Can the next step start during the votes? | reversed |
| [Vote sums](vote-sums.md) | How can one leader hear 1,000 voters? | changed in part |
| [Round changes](round-changes.md) | When should a voter give up on a leader? | changed in part |
| [Spreading](spreading.md) | From whom does a peer get the aggregate? | reversed |
| [Overlap](overlap.md) | Should computing overlap the exchange? | changed in part |
| [Local steps](local-steps.md) | How few bytes do rounds of Muon steps need, and what must a round remember? | changed in part |
| [What a swarm is worth](worth.md) | How much sooner than one machine does it reach a loss, and what should `init` choose? | current |
| [Settings of rounds](round-settings.md) | Do the tuned momenta of rounds hold on other models? | current |
| [Teaching more with each round](better-rounds.md) | What does a round lose by having no past, and how much of it comes back for free? | current |
| [Sketches](sketches.md) | Do single steps that send a low-rank sketch beat rounds? | review or measurement |
| [Fine-tuning](fine-tuning.md) | Why did rounds lose on pretrained models? | current |
| [Mechanisms](mechanisms.md) | What does each optional one gain, and how far has the protocol grown? | changed in part |
| **Catching liars** | | |
| [Audit policy](audit-policy.md) | Whom to audit, how often, and can lies be undone? | reversed |
| [Audit thresholds](audit-thresholds.md) | How far apart are honest gradients? | reversed |
| [Claims](claims.md) | What may an audit let pass, and what becomes of a bad batch or a flaky machine? | reversed |
| [Fitted models](fitted-models.md) | How much room for rounding does a model need once it fits its data? | reversed |
| [Inexact checks](inexact-checks.md) | What keeps a bias within the tolerance from planting a backdoor? | changed in part |
| [One check](one-check.md) | Can every task be checked by its roots, with no tolerance at all? | current |
| [Gradient audit timing](gradient-audit-timing.md) | Audit after one's own gradient, or instead of it? | reversed |
| [Batch size](batch-size.md) | Who chooses the size of a batch? | reversed |
| [Tile audit](tile-audit.md) | One auditor for a tile, or secret chunks? | reversed |
| [Tile checks](tile-checks.md) | Can wrong tiles be kept out for fewer bytes? | reversed |
| [No owners where few train](direct.md) | Who should send a gradient that a whole line holds? | reversed |
| [Evidence and juries](evidence-and-juries.md) | Who may accuse, and what stops a storm of accusations? | reversed |
| [Checked rounds](checked-rounds.md) | Who must repeat a round before it counts? | reversed |
| [Computing once](computing-once.md) | What must change so that nobody repeats its own work, and no flaky machine is banned? | changed in part |
| [Few trainers, and spare checkers](crews.md) | Who trains on slow links, and what does a missing checker cost? | reversed |
| [Rounds in one turn](one-turn.md) | How many should train, and what becomes of checkers that stay silent? | reversed |
| [No inexact rounds](no-inexact-rounds.md) | Why do rounds need an exact task? | current |
| [Juries of newcomers](juries-of-newcomers.md) | Why does a new member's ballot count in full? | reversed |
| [Backdoor cures](backdoor-cures.md) | How few lies plant a backdoor in single steps, and what will keep them out? | changed in part |
| [Lines](lines.md) | How is every gradient confirmed without a certificate for each, and at what cost? | reversed |
| [Late lines](late-lines.md) | How does a large swarm get by with four computations of each gradient? | reversed |
| [Steps far apart](far-steps.md) | What does a step of 1,000 attacked peers wait for, and what is its bound? | reversed |
| [Attacks on lines](attacks-on-lines.md) | What can 15% do to lines, pledges and the coin, or with true values alone? | reversed |
| [Trial cost](trial-cost.md) | How few can judge a case, and who must wait? | reversed |
| **Checking the protocol** | | |
| [Model checking](model-checking.md) | Do the locking and membership rules hold? | changed in part |
| [Lifecycle](lifecycle.md) | How soon must a sleeper's seat go, and when may a peer vote or stop? | changed in part |
| [Days and nights](nights.md) | What did whole simulated days show, and how few can make a step? | changed in part |
| [Beats](beats.md) | How do seats change while a step is computed, and what may its 180 leaders do? | reversed |
| [Recovery](recovery.md) | When may a peer that lost its disk vote again? | changed in part |
| [Steering by choice](steering.md) | How far can attackers move the model without a lie, and what stops them? | reversed |
| [Robustness, measured](robustness-figures.md) | How far did liars move a slice and the model, and how many lies got through? | review or measurement |
| [Hostile peers](hostile-peers.md) | What did the attackers find? | review or measurement |
| [Protocol review](protocol-review.md) | What did a second reading find? | review or measurement |
| [Review of the quick rules](review-of-the-quick-rules.md) | What did working ahead, the new seeds and six bits break? | review or measurement |
| [Second protocol review](second-protocol-review.md) | What did the later mechanisms break? | review or measurement |
| [Third protocol review](third-protocol-review.md) | Can a false claim stall agreement or recovery? | review or measurement |
| [Review of lost disks](review-of-lost-disks.md) | Can a lost disk still fork or halt a run? | review or measurement |
| [Review of trials](review-of-trials.md) | What can allies gain by accusing each other? | review or measurement |
| [Attacking the rules of format 6](review-of-format-6-rules.md) | What did seals, and the new rules of trials and debts, break? | review or measurement |
| [Library review](library-review.md) | Do we use SQLite, PyTorch and the cryptography as their manuals say? | review or measurement |
| [Review of the fixes to optimizers](review-of-optimizer-fixes.md) | Do braking, rounds and the room for fitted models survive new tasks? | review or measurement |
| [A walk through all messages](walk.md) | Can one liar do harm with any single field? | review or measurement |
| [Review of the fixes to data and scripts](review-of-data-fixes.md) | Do ordinary corpora and scripts still work, and as fast? | review or measurement |
| [Independent check](independent-check.md) | Do real processes keep the promises under faults? | review or measurement |
| [Known bugs without a file](review-of-known-bugs.md) | What became of the known faults in speed, records and tests? | review or measurement |
| [Changed tests](changed-tests.md) | Is each changed or replaced test as strict as before? | review or measurement |
| [The fault tests of format 7](fault-tests-of-format-7.md) | Which fault tests did the switch delete or weaken, and what does that show of the product? | review or measurement |
| [Running the tests](running-the-tests.md) | Why did the suite fill the disk, and how is it staged? | current |
| [Luck in tests](luck-in-tests.md) | Which tests passed by chance, and what did they hide? | review or measurement |
| [Breaking it from the defaults](outside-review.md) | What fails for a collective that follows the manual? | review or measurement |
| [Backups, addresses and uneven machines](second-outside-review.md) | What fails when people restore, move and mix their machines? | review or measurement |
| **Arithmetic and learning** | | |
| [Precision](precision.md) | How few bits, and which rounding? | reversed |
| [Rounding](rounding.md) | How can each value's error follow its own size, in about four bits? | changed in part |
| [Radius](radius.md) | How can a radius let rare gradients through, and not follow liars? | reversed |
| [Momentum](momentum.md) | Why did SGD diverge where PyTorch converges, and what stops that without helping liars? | current |
| [Moments in rounds](moments-in-rounds.md) | How can a round with no past tell a slight row from a rare one? | changed in part |
| [Rounds where measured](rounds-where-measured.md) | Which tasks may train in rounds, and why can no race decide that? | current |
| [Native kernels](native-kernels.md) | What made the arithmetic fast, with the same bytes everywhere? | changed in part |
| [Data path](data-path.md) | Where do the CPU and the memory go at 10M floats? | changed in part |
| [Learning gap](learning-gap.md) | Why is a real swarm's loss a little higher? | review or measurement |
| [Data for crews](crews-data.md) | How do crews get their batches, and what happens to those that are missing? | current |
| [Streaming data](streaming-data.md) | Who gets which data, and how does an auditor get it? | changed in part |
| [Left out](left-out.md) | How does a run account for its data, and when has it failed? | current |
| [Exact arithmetic](exact-arithmetic.md) | How can strangers get the same gradient bytes, without paying much for it? | current |
| [Exact local steps](exact-steps.md) | How near can an exact local step come to the best plain PyTorch? | current |
| [Tasks](tasks.md) | How can a stranger repeat a gradient? | changed in part |
| [Exports and doctor](exports-and-doctor.md) | How are checkpoints published on a schedule, and a machine tested before it joins? | current |
| [Exports of a fine-tune](exports.md) | How does every loader get the model that was trained? | current |
| [Parity](parity.md) | Does a calm swarm export the model that PyTorch would, whatever the task? | review or measurement |
| [Spectral norm](spectral-norm.md) | Why did such a model end below PyTorch's loss? | review or measurement |
| [Reading data](reading-data.md) | Which fields of a record are trained on, what does a chat template drop, and how much is held out? | current |
| [The loop test](loop-test.md) | How can `init` know that a script trains in a swarm as it does alone? | current |
| [Ordinary scripts](ordinary-scripts.md) | How do Adam's decay, a list of batches and a fixed batch size reach a swarm? | current |
| [Quick founding](quick-founding.md) | Where does the time of `init` go? | current |
| [A newcomer's hour](a-newcomers-hour.md) | Does the manual alone lead from one's own data to a model that loads? | review or measurement |
| [Recipes](recipes.md) | How does somebody else's optimizer, data folder or chat template get into a run? | changed in part |
| [Hidden state](hidden-state.md) | What else does a task remember or draw on, and how would we know? | changed in part |
| [Divergence](divergence.md) | When has a run failed, and which step is still good? | current |
| **Costs and plumbing** | | |
| [Baseline](baseline.md) | What did the first version cost, and what made it faster? | review or measurement |
| [Scaling figures](scaling-figures.md) | What did very large runs cost before local rounds? | review or measurement |
| [Cost model](cost-model.md) | What does a step cost at sizes that we cannot run? | review or measurement |
| [The wide-area benchmark](wide-area.md) | How far can the simulator be trusted, and what bounds 1,000 peers? | review or measurement |
| [The results of format 6](results-of-format-6.md) | What did the last release before crews measure? | review or measurement |
| [Attackers for crews](attacking-crews.md) | How do the attackers work now, and what did they find? | current |
| [Earlier speeds](earlier-speeds.md) | How fast were the versions that checked only samples? | review or measurement |
| [What the simulator charges for](simulated-costs.md) | What does a real peer spend, and how near does the simulator come? | review or measurement |
| [Processor time](processor-time.md) | Where does the CPU go, and how near is `all_reduce`? | review or measurement |
| [BLS costs](bls-costs.md) | What do certificates cost at 1,000 peers? | review or measurement |
| [Real lines](real-lines.md) | What does TCP cost that emulated links hide? | current |
| [Link layer](link-layer.md) | Where does the CPU go, and how do votes pass tensors? | current |
| [The busiest peer](busiest-peer.md) | How did the messages and links of leaders and relays grow in format 6? | reversed |
| [Message path](message-path.md) | What does a step cost at 1,000 peers, whatever the model? | review or measurement |
| [Memory](memory.md) | How does a peer with 1.3B parameters fit a gaming PC? | changed in part |
| [Checkpoints](checkpoints.md) | When to write one, and how does a slow newcomer get it? | changed in part |
| [Outrun](outrun.md) | How does a newcomer catch a swarm that steps faster than messages travel? | current |
| [Download timeouts](download-timeouts.md) | Is that source silent, or is my link slow? | current |
| [Ledger growth](ledger-growth.md) | Why was the ledger not pruned? | reversed |
| [Pruning](pruning.md) | What does a peer keep, so that a run can last for months? | current |
| [Pack files](pack-files.md) | How are tensors saved? | changed in part |
| **Commands** | | |
| [Credit](credit.md) | How can checks earn credit, when blocks do not hold them? | changed in part |
| [Sign-up, crowds and watchers](sign-up.md) | How do strangers get in without the organizer's key, and how many at once? | changed in part |
| [The roll](roll.md) | Of whom are the hostile 15%, and why did 10,000 schedules miss that? | changed in part |
| [Leaving](leaving.md) | How does a leave take seconds, and when must it pause the run? | changed in part |
| [Joining and leaving](joining-and-leaving.md) | What is in an invitation, and when may a peer go? | changed in part |
| [Offline verification](offline-verification.md) | What may `verify` call missing? | changed in part |
| [Monitoring](monitoring.md) | How to watch a peer without slowing it? | current |
| [Local launcher](local-launcher.md) | How do a thousand peers start on one machine? | current |
| **Releases** | | |
| [The manual](manual.md) | What belongs in it, and which lesser limits does it leave out? | current |
| [The fine print of tasks](fine-print-of-tasks.md) | Which rare rules for tasks, scripts and data does the manual leave out? | current |
| [Successors claim nothing](successors-claim-nothing.md) | How can members move to a new run without knowing where the old one ended? | current |
| [Successors in format 7](successors-in-format-7.md) | Who sits first, and how does an old epoch go on in a new order? | current |
| [Migration](migration.md) | How do strangers change the rules of a run that has begun? | current |
| [Reading run format 4](format-5.md) | How much of the old rules must a migration keep? | current |
| [Reading run format 5](format-6.md) | Can one frozen reader serve two formats, and how do rounds become single steps? | changed in part |
| [Reading run format 6](reading-format-6.md) | What can be read of a folder without its rules, and what is dealt again? | current |
| [Amendments and upgrades](amendments.md) | How do a run's settings and rules change while it trains, and how do members migrate without a common stop? | current, except for migrating at `join` and inherited invitations |
| [Mild amendments](mild-amendments.md) | Which changes of the optimizer may a peer accept without asking its owner? | current |
| [The signed state](signed-state.md) | What must a block name, so that a ledger can be checked without its rules, pruned and amended? | changed in part |
| [Joining from a snapshot](snapshots.md) | How does a peer know that a state is true, without the blocks before it? | current |
| [The switch to format 7](the-switch.md) | Where is the new step, and why is it not released yet? | current |
| [Where the time goes](where-the-time-goes.md) | What do 100, 1,000 and 1,800 peers of format 7 wait for? | review or measurement |
| [Quick blocks](quick-blocks.md) | What do blocks cost a step, at any size and under attack? | current |
