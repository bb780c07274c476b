# A successor is a new run, and claims nothing

**Question.** How can members move to a new run without anybody having to know where the old one ended?

## The problem

A successor used to be one member's claim that the old run had ended at its step. The old run's history was then pruned, so a wrong claim lost saved steps. No member can know that, because another may have stayed longer.
Each fix guessed better at who might be ahead, and [four independent tests in a row](bugs/successor-outvotes-the-heirs.md) went round the guess. Sorted by title, successors caused 18% of the 240 bugs that were filed since release 0.3.0, and six were still open.

## What we chose

We deleted the claim. A successor names its source's id, step and state hash, and the source stays in every folder. A member compares the successor with its own folder and asks nobody else. It needs `--at-step` if it is ahead, and `--trust-founder` if it cannot check the model.

That removed undoing, the guesses about heirs, inherited invitations, the directions to a successor, proofs by votes, the serving of an earlier run's steps, and the automatic migration.
`node/succession` went from 1,772 lines to 1,070, of which 260 describe changes to settings and also serve amendments. `node/migration` lost about 340 more.

Every format's reader produces one plain record, `HandOn`, and `succession/origin` turns that into the run file's origin. Following is one function for all formats.

**Cost.** A member that stopped a step early used to fetch that step and check the model. It must now catch up in the old run or trust the founder, so the manual advises a pause first. Invitations must be issued again.

## Going back

| Option | Verdict |
|---|---|
| Make each `earlier/ID` a peer's folder, with a copy of the key | Not built. It would not work for folders that are already stored, a peer could run in it while the outer folder moves it, and successors would nest |
| Keep `init --undo` without its checks | It reaches only the direct source, and its name says that something is taken back |
| `swarmgrad switch ID`, with the swap that follows a successor | Chosen. It needs no check, since it deletes nothing |

A running peer used to delete an earlier run's packs when it needed their room. Now they are pruned once, as the folder moves, and never beyond what the last step needs. A folder can therefore exceed a tight disk limit, and its owner is told by how much.

## Counting the invited

The hostile may join first, so the invited count towards the bound on them. Their invitations now lapse, but the bound must not fall. The ledger's rules had to stay as they were, so we compared three ways to write the count into a run file. These verdicts come from reading the rules, and only the last was built.

| Option | What happens |
|---|---|
| Inherited invitations that nobody can use | Invitations that are issued again count a second time. With 20 spare ones, 21 members would wait for 22 voters |
| All unused invitations as `planned_peers` | They count once. But two members with 20 spare invitations, who had been training, would wait for 13 voters |
| As many as keep the source's bound, as `planned_peers` and in the census | Chosen. They count once, and the first step needs the voters that the source needed |

We first assumed that a migration had to begin at revision 1, which cannot count them. Only its id depended on that, since a task's bytes go by the task's own fields. It now begins at revision 2, so its id differs from the one that release 0.4.0 gives the same folder.

The census names nobody who has gone, so a successor seats no such member. If the remaining members are too few for the bound, the first step waits for newcomers or for the organizer's withdrawal. We chose that over a lower bound, which would let a liar's gradients count without a word.

**What remains.** Invitations that the source had not yet counted, because their holders still waited for votes, count only once the organizer issues them again. A later run format should store the number of the invited in its first state, apart from the number of voters that the first step waits for, and let new invitations fill those places.

**Tests.** `tests/cli/test_new_runs.py`, `tests/protocol/test_counting_the_invited.py` and `tests/migration/test_same_run.py`.
