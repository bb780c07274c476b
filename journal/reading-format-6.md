# Reading run format 6 without its rules

Format 7 deletes the rules of format 6, and every released folder must still open. Until now `verify` and `export` called those rules even for a run under `earlier/`. The reader of formats 4 and 5 decoded its run file with today's types and replayed through today's history. The stored folders could not have shown a fault: all 14 were of revision 1 and at most 24 blocks long, and none was amended or pruned.

All readers of released formats are now in `node/formats/`, and an import contract keeps `protocol` and `tasks` out of it. Each gives a `HandOn`, the plain record of what a successor takes over.

## The stored folders

Commit 8c65cc67 wrote 21 runs, 2.2 MB in all, before anything changed. Beside each are that release's answers: hashes of the state, the optimizer and the export, members, bans, credit and the place in the data. Script and chat runs also have the hash of every gradient.

Three things were harder to store than expected.

- A ledger is pruned only once it has over 1,024 blocks, so that one run takes 0.9 MB. A newcomer to a run of 90 steps fetched every block, and so showed nothing. The stored one joins the pruned run instead.
- A checkpoint is taken over several steps only above 2²⁰ floats. A model of 2.2 million weights, of which 11 ever move, packs into 29 kB.
- The smallest text model still takes about 10 kB for each step. Most runs with streamed data use the example task with 256 floats.

## How much of the rules to keep

A peer stores the whole state at each checkpoint, and caches it every 32 blocks. A seal names that state, so it needs no rules. The question was what to do about the blocks after it.

| Option | Lines | Result |
|---|---|---|
| Freeze the rules, as for [format 4](format-5.md) | up to 7,000, the size of `protocol/rules` | Exact, but the product would keep most of what format 7 deletes |
| Hand on the step of the last stored state | few | It gives up saved steps |
| Have the peer store its state when it stops | few | It does nothing for released folders, or for a killed peer |
| **Follow the later blocks by their entries and seals** | 1,070, and 320 that the formats share | The model, the members and the settings are exact. The table below has the rest |

Only the last was built. We had guessed 650 new lines, and it took 1,135. The records alone are 260, and the invitations needed more than we thought.

## What is exact, and what is not

We compared the reader with the rules after each of 3,352 blocks, in 216 ledgers that the tests of attacks, faults and admissions had made. About half were of each revision, and 23 amendments took effect in them. The reader began again from the rules' state wherever a peer would have stored it.

| | Blocks that differed | What the reader does after the last stored state |
|---|--:|---|
| Members, addresses, names, bans, used invitations | 0 | Exact, from entries and seals. So are the voters |
| Amendments, pauses and the clock | 0 | Exact. So replay has the right rates, and reaches the published hash |
| Credit for training | 14 | Exact if all train. Where few train in single steps, a block does not say how many batches each took, so the reader infers that from the checks. It was at most one batch off. A slice that is paid late counts at its member's present effort |
| Credit for checks | 84 | A juror gets one whole batch. A convicted copier keeps its credit |
| Marks | 124 | A conviction that leads to no ban is forgotten |
| Who is absent | 201 | An evicted member counts as present until it has lost its seat |
| Who is on the roll | 160 | Nothing expires. A probationer is promoted once it has a seat |
| How many are invited | 148 | Too many if some have expired. Too few if a successor with inherited invitations has issued some that no block has declared |

Past suspensions and the other counters of format 6 are not handed on, since format 7 has no use for them.

**The place in the data is that of the last stored state.** No block names the batches that its step has drawn. They follow from the layouts, the trainers and the debts, which are most of the rules, and nothing in the folder could check a partial copy of those. A wrong guess would leave data out in silence. So the batches of the later steps are dealt again, which is at most 31 steps of them, and `HandOn.place_step` says from where. In the stored streamed run, those are exactly the 12 batches of four peers' last three steps. Nothing is left out, except when an early step is handed on and pruning has deleted every state before it. Data that was amended after the last stored state begins at its start.

## Wrong guesses

- We first inferred a trainer's batches only from steps in which no trainer also checked. Stand-ins do both, so credit differed in 93 blocks, by up to four batches. Looking only at the other checkers left the 14.
- We expected every member to have cached the same state. One that has caught up has another: block 42 against block 33 in the stored run with late admissions. Such members hand on the same model, but with streamed data another place, so their migrations would get different ids and one would have to follow the other. Using only the states of checkpoints would avoid that. We kept the cache, since checkpoints can be far apart, and a paused run makes blocks without any.

## What the readers still share with the product

They use the store, the codec's decoder, the optimizer and the signature checks, since a copy would be a second C extension. The stored folders fail if any of those changes its bytes. A reader cannot load a task, so its caller computes any initial parameters that are not stored. Opening a ledger of format 6 checks every certificate that it holds, which took 4 ms for each block.

A damaged block of format 6 ends the ledger only if no stored state lies beyond it. In a pruned ledger the members' keys come from a stored state, which only the founders' keys and the blocks' signatures tie to the run.
