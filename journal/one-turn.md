# Rounds in one turn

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
