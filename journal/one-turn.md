# Rounds in one turn

**Reversed.** Format 7 has no lines of checkers. In [crews on a ring](ring-rules.md), every member of a crew computes the same job and signs its root.

A *turn* is the time of one round. Ten members, or a quarter, trained in each step, whatever their lines took. So a calm step took 2 to 3 turns and an attacked one up to 7, each of two passes.
Rounds gain little from more trainers and much from more steps. `init` also left out the ledger's floor of one trainer for most rows, and could be off threefold.

## The rules

- `lines.trainer_count` is the most trainers whose lines give each member one round. The ledger and `init` both call it. The floor is gone: a column now waits only for rows that can have a tile.
- Trainers stand at equal distances in the ring. We turn that pattern to cover the most rows. Picking within arcs, as before, made lines meet, and one overlap costs a turn.
- Slow and marked members stand at the end of every line. One still trains, in the place of the member after it. When they were only passed over, a single one doubled most steps of a swarm of 8.
- The leader names those who owed it a result and gave none. They are out for 8 steps, then 128, then 1,024.

Nobody can prove silence, so a leader may lie. At most f are out at once, and the lead allows for f hostile among the rest. A miss counts three times a duty done, so what 15% of leaders invent fades.
A leader knows the next draw, and could remove the honest members between its allies. So where lines rest on chance, a name takes effect only at a draw 12 blocks later. Beats make that one step.

We first counted the 8 steps from the naming, with a factor of 4. Without beats they had passed before they began, and 100 attacked members trained for 3.8% of the time.
With three checkers in a step, the check of one short round also started the clock for stand-ins, whose call then cancelled the other checks. That clock now waits for results on most rounds.

## The share of time that is training

`benchmarks/round_share.py`, on home links, with one seed each. Attackers are 15%, and report nothing. Each cell gives the turns in a step, and the share. With two passes, as before, every share is half of this.

| | 16, calm | 16, attacked | 100, calm | 100, attacked |
|---|---|---|---|---|
| One pass alone, with 10 or 25 trainers | 2.2, 28% | 3.5, 18% | 3.3, 7.7% | 7.0, 3.6% |
| Also one turn | 1.2, 27% | 2.3, 14% | 1.2, 8.9% | 3.8, 2.9% |
| One pass, and lines without the silent | | 3.3, 19% | | not run |
| All three | | **1.4, 20%** | | **2.0, 4.3%** |
| The same, if each attacker is silent at one step in four | | 1.3, 22% | | 2.3, 4.2% |

The bold figures and the last are from 60, 32 and 20 steps with beats. The others are from before beats, with a model and rounds eight times as large, and times out that grew fourfold.
Sixteen real peers with two such attackers, rounds that slept for 5 s and a model of 200,000 floats took 1.1 turns for each of 40 steps, and trained for **23%** of the time.

- **One turn gains no share by itself.** We had expected that it would. It gives two to three times the steps for the same computing, and under attack it needs the third change.
- **At 100 attacked members the target of 7% is missed.** Steps take 1.2 turns with 8 or 9 trainers, or about 7%, while the attackers are out. Each time that they return they cost a few steps of 3 to 7 turns. From that we reckon about 6% for a run of 230 steps.
- **Attackers who take turns still halve a large swarm's pace,** for at least the 20 steps that we ran. One silent checker costs a whole turn. Spare checkers for each line would absorb that, and were not tried.
- We did not measure the loss that fewer trainers reach in a given time.
