# Whom to audit, how often, and what to do about lies that got in

**Reversed.** The few lies that sampled audits let through [could plant a backdoor](bugs/backdoor-in-single-steps.md), so every gradient got [a line](lines.md) of checkers, and now has [a crew](ring-rules.md).

## The problem

A small bias passes clipping and leaves the loss alone, so drift is set by how many lies are committed. The
targets: at most 5 lies for a steady liar with audits at 12.5% of a calm swarm's compute, and a tenth of the
drift that a fixed 1/16 rate leaves. The first policy drew 11.5% of peers in secret. A gross accusation about the
step at hand vetoed it, benched the accused and made everybody audit for 8 blocks. A false one switched all that
off for 64 blocks.

In the simulator (36 peers, 5 colluders, `benchmarks/drift.py lies`) it let through 2.7 lies each when they
started together, 9.6 when they started one at a time, and 7.2 after they had sacrificed one false accuser.

## Every policy tried

`benchmarks/drift_policies.py` (commit 5812629) is a Monte Carlo model: 100 peers, 15 colluders who pass each
other's audits and omit accusations when they lead, 2,000 trials. Lies per liar, good to about 0.3 for one liar
and 0.1 for a group. "In turn" is all 15, each starting after the last alert has lapsed.

| Policy | Together | First, alone | In turn | After a sacrifice | Alone after one |
|---|---|---|---|---|---|
| fixed 1/16 | 21.7 | 22.3 | 20.6 | 21.9 | 22.4 |
| fixed 11.5% | 13.5 | 13.5 | 12.7 | 13.4 | 12.8 |
| + alert after a conviction | 7.5 | 13.0 | 12.7 | 7.4 | 13.5 |
| + veto by a prompt accusation (the first policy) | 2.0 | 10.9 | 10.4 | 7.4 | 13.4 |
| + veto by a late one too | 1.4 | 10.7 | 9.8 | 7.4 | 13.2 |
| + idle volunteers once a cheat is found | 1.4 | 10.8 | 3.4 | 5.6 | 6.2 |
| **+ brief benching even when wary** (2fc1324) | 1.4 | 11.0 | 3.4 | 3.6 | 4.1 |

The rivals, each on top of the late veto and without the last two rows:

| Rival | Together | First, alone | In turn | After a sacrifice | Alone after one |
|---|---|---|---|---|---|
| always 1/7, exactly 12.5% of compute | 1.2 | 8.7 | 7.9 | 7.1 | 11.5 |
| always 25%, on idle processors | 0.9 | 5.3 | 4.7 | 6.3 | 8.0 |
| always 100% | 0.4 | 1.7 | 1.5 | 4.5 | 4.6 |
| half the audits aimed at correlated inputs, strong signal | 1.0 | 2.1 | 1.8 | 4.9 | 4.9 |
| the same, weak signal | 1.4 | 8.8 | 7.8 | 7.3 | 11.5 |
| the same, a liar that cancels its signal | 1.6 | 20.2 | 18.0 | 7.8 | 22.7 |
| each auditor cycles through its own secret order | 1.4 | 10.5 | 9.6 | 7.4 | 13.4 |
| public wards, audited once a window at a secret time | 1.3 | 7.3 | 6.4 | 7.3 | 9.9 |
| a secret rota with a fixed period | 1.4 | 6.6 | 5.7 | 7.2 | 9.5 |

The model takes two numbers from the simulator: 3 accusations in 10 arrive before their step is proposed, and a
trial lasts 2 blocks. It then agrees with it:

| Model, simulator | Together | First, alone | In turn | After a sacrifice | Alone after one |
|---|---|---|---|---|---|
| first policy, 36 peers | 4.0, 2.8 | 10.8, 9.4 | 9.9, 9.6 | 8.4, 7.2 | 12.7, 11.7 |
| chosen policy, 100 peers | 1.4, 1.8 | 11.0, 11.4 | 3.4, 3.0 | 3.6, 4.5 | 4.1, 4.0 |

## Why the first lone liar cannot be held to 5

With audits at 12.5% of compute there is one for every 7 gradients, and 15% of them are made by friends. So a
gradient is checked with an average chance of at most 0.121. A liar that lies whenever that chance is lowest
expects at least (1 - 0.121) / 0.121 = 7.3 lies before the first check. Five needs a share of about 22%.

A schedule can do better against a liar that lies at every step from a blind start, but only by making some steps
safer than others, and attackers learn which: an owner sees whose input is fetched, and the leader reads the notes.

- **Wards.** A liar whose ward is a friend's, or that has had its audit for this window, lies for free, without
  end. That breaks "no lie is free" to gain a third.
- **The rota** is the best that any schedule can do, still misses 5, and needs a secret shared permutation.
- **An auditor's own order** does nothing. The sum of 85 independent cycles is a Poisson stream again.
- **Aiming** is excellent against a crude liar. Successive residuals correlate by b² sqrt(d) standard deviations
  for a bias b: 10 for a 10% bias in a million floats, 0.1 for 1%. But batches are public, so a liar can compute
  its own score and add a decoy that cancels it. It then faces half the audits and gets twice the lies.

Independent draws are the only ones that cost the same whatever the liar knows, so they stay. What can be had is
that only the *first* liar meets the calm rate.

## What was changed

1. **A late accusation vetoes too.** The guess was that the veto nearly always worked. It worked 4 times in 10: a
   leader waits for half the expected notes, and an accusation is saved to disk first. A miss cost two lies,
   because the next step was under way. Lies after a lone liar's first audit fell from 1.38 to 0.88. Removing the
   5 ms docket delay as well gave 0.72, which was not worth more messages.
2. **Idle volunteers.** For 8,192 blocks after a conviction or a sham case, 35% of peers with a spare processor
   audit undrawn. Nobody waits for them. Raising the *drawn* share instead was rejected on paper: reaching 5 takes
   about a third, and one sacrificed peer would then tax a compute-bound swarm by a quarter for thousands of steps.
   The price of the choice is that a compute-bound swarm gets no volunteers: there, liars in turn get 7.8.
3. **A wary swarm still benches the accused for 3 blocks.** Most lies after a sacrifice were committed during
   the trial. The veto and the alert are what false accusers can make expensive. Benching costs one gradient in n.

## Undoing

`benchmarks/drift_undo.py` (5812629): 16 peers, a small transformer, the real codec and AdamW. One peer adds a bias
as large as the noise for 9 steps. Drift is measured 40 steps later, against a twin that never used those inputs.

| Remedy | Drift, 3 seeds | Loss | Costs |
|---|---|---|---|
| nothing | 3.57, 3.62, 3.58 | 2.1135 | |
| add the summed difference to the next aggregate | 0.78, 0.76, 0.75 | 2.1153 | one slice to fetch |
| add one step's difference at each of the next 9 | 0.29, 0.27, 0.28 | 2.1150 | a slice for each step |
| replay the stored steps without its inputs | 0.00, 0.00, -0.01 | 2.1126 | the same, an old checkpoint, no gradients |
| rewind and retrain | 0 by definition | 2.1119 | every step since the first lie |

A correction that goes through AdamW is rescaled on the way, so it leaves a fifth. Replay leaves nothing
measurable, and is the only thing tried that takes the first lone liar to a tenth of the yardstick. It was not built:

- Nobody knows when the lies began, so a window must be cleaned whole. With 32 steps, 96% of steady liars are covered.
  A liar that lies once every 32 steps loses only its last lie, and keeps about 9.
- Owners keep inputs for 4 blocks and columns keep tiles for one. Both would keep them for 32, and each cleaned slice
  would need a column's signatures again, possibly under a layout that has gone. A friendly owner would withhold, so
  its whole tile would have to be dropped.
- Attackers can stall with it. Each one that gets itself banned buys a 32-step download under replay. Under a rewind
  it lies once (surviving 9 times in 10), waits 31 steps and lies blatantly. For 150 attackers that is over 4,000
  steps, against at most a few vetoed blocks each today. A cap on undoing would stop that, and attackers would spend
  the cap first.

For a group, keeping lies out already gives a fifteenth of the yardstick's drift. Replay is the thing to build if
the first liar's ten steps matter, as they may for a backdoor.

## A second pass

The first lone liar still got 11.4 lies, later ones 6.0 to 7.8 where gradients take most of a step, and a liar in one
slice of five about 50. Figures below are from the simulator with 100 peers unless they say otherwise.

**Withdrawing a proposal** (commit 78f7300). An accusation missed its step by about 10 ms, so the lie that was found
was committed anyway. Waiting longer for audits would slow every step. But the votes take time too, and a leader that
hears an accusation meanwhile can resign, at no cost to a calm swarm. Lies once audited fell from 1.12 to 0.43
(36 peers). The first draft had a hole: a false accuser could tell the leader alone, and end a round at no risk. So
the leader now carries the accusation into the ledger itself.

**Idle processors, always** (commit 06838dd). With 30% of idle peers auditing, the first lone liar got 3.6 ± 0.4. That
is 28% of all gradients computed, though only a few percent of the processors' time. We took it back for swarms of 100
or more: the limit is on gradients, and a peer on a shared machine is less idle than it thinks. Smaller swarms keep it.

**Sampling without replacement** was tried again in the model, with the whole budget of 1/7 and withdrawals:

| Policy | Together | First, alone | In turn |
|---|---|---|---|
| independent draws, 13% (chosen) | 0.8 | 8.8 | 2.1 |
| independent draws, 1/7 | 0.7 | 7.9 | 2.0 |
| public wards | 0.6 | 5.1 | 1.3 |
| a secret rota | 0.7 | 4.7 | 1.2 |
| the rota, with an eighth of its audits independent, so that no lie is free | 0.7 | 5.0 | 1.1 |
| the same, against a liar that learns its turn | 4.5 | **65** | **17** |

So a rota meets the target of 5 against a liar that looks away. But a liar learns its turn the first time that an ally
audits it, or serves its input to an auditor, and need only tell the truth until then. Seven times the lies for an
attacker who thinks is too much to pay for half the lies of one who does not.

**Secret collisions** would beat the bound of 7.3. If each peer drew its batch in secret from a pool, two that drew the
same would check *each other*, and an eighth of waste would cover a fifth of the gradients: 3.8 lies. But an ally that
sees a slice can tell which batch it is, so a liar that sends last knows whether it is safe. That takes a round of
commitments before every step, and duplicates would count twice. Not built.

**Watch.** A conviction now raises the drawn share to 20%, which costs a compute-bound swarm 9% of its gradients and
took liars in turn from 7.8 to 2.9. A sham case does not, or false accusers would cost over a tenth of goodput. The
price is 6.6 lies after a sacrifice there. Idle peers on watch audit at 60%:

| Idle peers on watch | Lies, in turn | 64 real peers x 10M floats with `drift:3`, two runs: CPU-s a step | Gradients/s |
|---|---|---|---|
| 35% | 2.4 ± 0.2 | 0.186, 0.167 | 61, 71 |
| 60% (chosen) | 1.8 ± 0.2 | 0.172, 0.187 | 78, 69 |

Only 60% reaches a tenth of the yardstick's 20.6. Its cost was lost in the noise of a busy machine, over 22 steps of
which many were on alert.

**Benching until the verdict** looked necessary: after a sacrifice, 4.0 lies came after the first audit. The cause was
elsewhere. Examiners had never heard from a distant accuser, took it for silent and asked it last for the exhibit, so
the three blocks of benching ran out. With that mended it is 2.2, and honest peers are benched no longer than before.

**Every slice.** An auditor has the whole gradient, and lacked only the target's other inputs. Once the plan is out it
asks two members of each other column for the planned tile's header, and the owner for the input. Asking earlier would
show who is safe while tiles are still open. It costs a packed gradient to download and a whole one to hold, so not all
auditors do it. Beyond 100 peers an auditor has the links only for targets in its own row. With 128 peers, 13% of
gradients and 5.2% of slices are then checked at each step, against 1.9% of slices with one column each.

**What a second reader found.** Naming auditors in public had left two free lies. In a calm mesh of 34 to 100 only those on
duty audited tiles again, each in its own column, so an owner knew when forging was safe: 59 forged tiles in 100 steps, and no
ban. The same held for a large model's gradients once busy machines stopped volunteering. And a backdated accusation could
make a leader withdraw, and then be too old to try. Whatever is public about an auditor must say nothing of what it checks.

## After a sacrifice, where gradients take most of a step

**A regression that was none.** One lone liar after a sacrifice got 6.7 ± 1.4 lies at commit 1175c46, and 11.7 later. But
its count is geometric, so it varies by as much as its mean, and a lucky sample understates its own error too. With 30
trials of each, that commit gives 11.8 ± 2.4 and the later one 11.3 ± 1.9. The benchmark now also prints the share of all
gradients that an honest peer checked, which is far steadier: 10.2% and 9.9%. That makes 9 lies before the first check, and
the same must hold for a calm swarm's first liar, whose published 6.9 and 7.5 were probably lucky as well.

**Liars together** had really got worse, from 6.0 to 7.8, since trials were made cheap. Nothing raises the audit rate until
the first conviction, and that took 7 blocks: one for the exhibit and up to three for a turn on the rota, first for
the examiners and then for the jury. And once everybody audited, vetoes were still off.

| `sacrifice --busy`, 100 peers, 8 trials | Lies | Of those, once audited |
|---|---|---|
| before | 7.5 ± 0.6 | 2.3 |
| judges take turns only if over a quarter are called, and start before the exhibit if the case benches | 5.5 ± 0.6 | 1.9 |
| and the conviction that starts a watch brings vetoes back | 4.2 ± 0.7 | 1.0 |
| the final code, on 10 other seeds | 3.9 ± 0.4 | 0.6 |

Starting before the exhibit had a cost that we saw only when the whole table of attacks was measured again. A sham's exhibit never comes and
its parameters do not exist, so every juror of all four juries gave up a gradient for nothing. With 20 peers and 1 s gradients, `sham` left
60% of goodput over 40 steps, where it had left 93%. Now only those who are called first start early (0f08ae9), and it leaves 94%.

Bringing vetoes back at every conviction would let false accusers spend a block for each real liar. Once in a watch costs
them one more veto in 8,192 blocks. Attackers who first give up a liar to use that up then face the watch's audits.

The lone liar went only from 11.3 to 10.7, of which 2.2 and 1.6 came once it was audited. Five would take a check of over a
fifth of gradients while the swarm is wary. That costs 12% of them, which any false accuser could then impose.

**The bound of 7.3 was checked again,** and holds more widely than is said above. It needs no knowledge: a liar that lies at
rare, random steps meets each audit with the average chance, whatever the schedule. The one way past it is an audit that costs
less than a gradient, and two were considered on paper. A derivative along one direction costs two forward passes, and
rounding to 3 bits drowns a small bias in it. Committing to k parts of a batch lets an audit check one, but the liar then
lies in one, and each peer must upload k times as much.

## What vetoes cost the p99

Bringing vetoes back had a price that only the run of 1,000 real peers showed. With 150 attackers of every kind, its p99 step had been
3.8 s, most likely because a false accuser switched vetoes off at once and the liars' first steps were simply committed. Now a
conviction switches them on again. In one run the second step was vetoed six times and took 20 s, and in another the vetoes spread over
four steps of 5 to 12 s. The p99 of 100 steps is about the second longest, so it became 9.7 and 9.4 s. Later steps were no slower.

Each redone step catches only some of the liars that are left, and costs a whole exchange. So we tried lower limits on the vetoes of one step
(`MAX_VETOES`), with 15 of 100 simulated peers who start together, in 20 trials each:

| Vetoes of one step, at most | Lies for each liar: idle, `--busy` | Blocks without a step: idle, `--busy` |
|---|---|---|
| 0 | 4.6, 4.1 | 0, 0 |
| 1 | 2.1, 2.2 | 2.8, 4.2 |
| 2 | 1.7, 1.7 | 3.6, 5.5 |
| 6 (kept) | 1.1, 1.3 | 4.7, 6.5 |

The errors are about 0.2. A limit of one would hold a step to two blocks, about 5 to 6 s at 1,000 peers, and still miss the aim of twice the
calm median. It would save two blocks for each wave of liars, and let in nearly twice the poison, which stays. We kept the worse p99.

## Why undoing is not the default

An audit's chance does not depend on when a lie is told. So a liar that lies once in every window of W steps expects
(1 - p) / p lies before the first is found, as a steady one does, and every one of them is older than W by then. With
p = 0.107 that is 8.3. Replay over 32 steps would cut a *steady* first liar to 0.2, and a patient one by nothing. It needs
only 300 steps of patience. Keeping the found lie out, which withdrawal does, is all that a bounded undo could add.

An unbounded undo needs every input ever sent, which is n times the ledger's aggregates. And a tenth of the yardstick by
audits alone needs p = 0.32, or 31% of all compute. So for the first liar the target cannot be met inside the budget.
What can be had is the coalition's total: 15 liars leave a tenth of the yardstick if they start together, or in turn
where processors are idle. Liars that wait out each watch of 8,192 blocks get the first liar's figure each.

## What the counts hide

- A gap under three times the ban threshold is not gross, so it brings no veto, alert or watch, and a suspension ends. On
  a transformer a small bias therefore gets several times as many lies as on an exact task. robustness-figures.md has the
  figures.
- Beyond 100 peers, a liar in one slice lasted about 2.5 times as long as one in all (commit 223ce17).
- A calm swarm with idle processors and a model over 2M floats mostly checks one slice for each audit, to save memory.
