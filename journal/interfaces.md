# Interfaces

**Reversed.** These layers went with format 6, and the shared parts now use the rules directly. 0286e299 is the last commit with the old step, and with both formats side by side.

How can a peer of format 7 use the network, the data loader and the sync code of format 6 without a fork?

## The problem

All parts of a peer shared one `Context`, which had 43 attributes and 49 importers. `net/` and `sync/` read the
format 6 view through it, and imported its grid, its ledger, its blocks and its unions of messages and jobs. Few of
their lines needed any of that, but no second kind of peer could have imported them.

## What a format supplies

The shared parts get a `Core` ([core.py](../src/swarmgrad/protocol/core.py)), and know the format only through
`interfaces.py`. `protocol/format6.py` and `format7/adapters.py` implement it.

| Interface | Holds | Read by |
|---|---|---|
| `LedgerView`, `Members` | The height, the step, the voters, how many may be faulty, and the members with their addresses | all parts |
| `Header`, `Aggregate` | A block's parent, seal and voters, and its step's slices, state hash and checkpoint | `sync`, agreement, proofs |
| `Ledger` | Decoding and applying blocks, opening snapshots, the next voters, and the check of an applicant | `sync`, guests |
| `Training` | The routes, each member's neighbours, the sizes behind rations, and the batches that a job reads | `net`, `data` |
| `Routes` | Who links to whom, and who relays. `net.routes.Star` is ready to use, and `GridRoutes` extends it | the router, polls |
| `Wire` | The decoders of messages and statements | relays |

A format's own view, block and step satisfy the first two rows as they are. The peer must also do these things:

- It includes all of `types/net_messages` and `types/sync_messages` in its unions, and hands each message to its part.
- Its host performs the jobs of `core_jobs.py`. Those carry the format's own views and aggregates back to it.
- It keeps `links`, `down`, `heard`, `linked`, `exchanges` and `last_opened` of the core up to date, and records the
  pace `"step"`. It sets `relay` to its courier, and `submit` to its loader if it has one.

Import contracts forbid `core`, `net`, `data`, `sync`, `consensus/agreement`, `consensus/tally` and all of `format7`
to import the rules, jobs, blocks, statements, messages or context of format 6, even indirectly.

## What is still entangled

- `Core` is still one object for all shared parts. Only what the old step alone used has moved to `Context`.
- `Withdrawals` passes on the organizer's notices as format 6 signs them, so format 7 does not use that part of it.
- `OwnMembership` still builds the `Presence` of format 6. Format 7 uses only its flags and its address.
- `surely_usual`, `may_force_seats` and `has_first_revision` of `Ledger` serve only format 6. So do `Status.plan_round`,
  the phases of an audit, and the pace `"attest"` from which the fetcher guesses its first timeout.
- The roll, admission, amendments, the mempool and `Neighbourhood` were not separated, since format 7 has its own.
- `node/` knows only format 6. Its engine has the only real code for the jobs on the ledger.
- `context`, `jobs`, `types/blocks`, `types/statements`, `types/messages`, `rules/parts/grid` and `rules/state/trust`
  pass on the names that have moved out of them. Their importers must be pointed at the new modules before they go.

## What was tried

| Option | Result |
|---|---|
| Move the old step's records out, and leave the lasting ones in place | Not built. Nearly every test imports the old ones, so all would have changed at once |
| Declare the protocols as frozen dataclasses, with one line for each read-only attribute | Failed. mypy then counts `__match_args__` and its own `replace` as members, and no view matched. Properties take three lines each |
| Make `Core` generic in its view | Not built. Every part would have become generic. A subclass narrows the type of `view` instead |
| Make the jobs generic in the view | Chosen, but `isinstance(job, SaveCommits)` narrows to `Any`. That hid a bug, described below |

`protocol/` grew by about 1,000 lines, from 26,900, which is more than was hoped. The interfaces take 380 of them,
their implementation for format 6 takes 180, and most of the rest are imports.

## How we know that nothing changed

A script hashed every effect of every host in seeded simulations: its time, each message's bytes and receivers, each
job's kind and each line of the log, less the seconds that a gradient really took. The hashes were equal to those of
8c65cc67 in 66 runs: 64 random schedules of faults and attacks, and two grids of 50 peers with restarts. After the later
steps, 26 of those runs were compared with the commit before.

That check missed one change, because the simulator has no `node/shell.py`. `SaveCommits.bases` had become views
instead of states, and the shell still wrote its bookmark from one as if it were a state. A view has a `height` too,
which is one more. A field whose meaning changes should change its name as well.

## The end of `Context`

Format 7's `Context` was `Core` with six more attributes. They went to the parts that use them. Agreement keeps two in `Carryover`, `Voter` has two, and `Follower` has the stragglers. `has_ended` follows from the view, so `Core` has it.

`Core` is still an object through which parts reach much that they do not use. It has 31 attributes and 24 methods and properties, and 49 files of `protocol/` import it. `Network` and `Server` each still patch one function into it. Most parts need its view, its time, its links and its timers, which all change, so each would need four or more arguments in its place. We did not make that change so close to a release.
