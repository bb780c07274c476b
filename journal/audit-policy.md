# Whom to audit, how often, and what to do about lies that got in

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

## What the counts hide

- An auditor compares only its own column's slice. A liar in one slice of C is audited C times less often: its
  total of false slices is the same, but all land in one place. This showed up as a backdoor, confined to 8 floats,
  that was still in every step of an 8-step run with 100 peers.
- A gap under three times the ban threshold is not gross, so it brings no veto, alert or volunteers, and a
  suspension ends. On a transformer a small bias therefore gets several times as many lies as on an exact task, and
  with ReLU it is never caught. docs/robustness.md has the figures.
