# The signed state

Seals and parts 1 to 4 and 7 are built. Parts 5 and 6 were built with [some changes](amendments.md).

## The problem

No block named its voters or the ledger's state. So checking an old certificate took a copy of that release's rules, nothing could be pruned, a newcomer
replayed every block, and a successor's `Origin` copied eleven fields by hand. At 1,800 members, 100,000 blocks take 5.3 GB.

## Seals

Each block ends with a `Seal`: the voters of the next block, the banned, and the digest of the `State` after it. The leader applies its own block to find them
(`ledger.sealed`), and `ledger.extend` refuses any other seal, even on a committed block. So a peer whose rules differ stops at the first block where that matters.

`benchmarks/signed_state.py state` applies the real rules to 45 made-up steps. Times are the best of 15, on one core of a busy machine.

| Members | Inputs missing | Dataset | Block, kB | State, kB | Applying a block, ms | Encoding and hashing, ms | Decoding, ms | Largest part, kB |
|---|---|---|---|---|---|---|---|---|
| 100 | none | no | 8.4 | 46 | 4.9 | 0.1 | 0.1 | members, 20 |
| 100 | 5% | no | 8.2 | 64 | 2.7 | 0.3 | 0.1 | members, 20 |
| 100 | 5% | yes | 8.2 | 485 | 2.4 | 0.3 | 0.1 | hands, 419 |
| 1,000 | none | no | 32 | 297 | 3.3 | 0.4 | 0.3 | members, 202 |
| 1,000 | 5% | no | 32 | 692 | 10 | 9.0 | 2.3 | debts, 395 |
| 1,000 | 5% | yes | 32 | 4,927 | 22 | 11 | 2.3 | hands, 4,195 |
| 1,800 | none | no | 53 | 513 | 4.5 | 1.2 | 0.5 | members, 364 |
| 1,800 | 5% | no | 53 | 1,439 | 17 | 13 | 5.0 | debts, 925 |
| 1,800 | 5% | yes | 53 | 9,083 | 54 | 30 | 12 | hands, 7,550 |

The first estimate, 47 kB for 100 members, left out the dataset. Full shuffle buffers take 4 kB for each member, and are most of a real run's state.

| Choice | Chosen | What lost, and why |
|---|---|---|
| How often | every block: 34 bytes, and at most 30 ms in a step of many seconds | one digest for each checkpoint costs a 32nd of that. But differing rules would show up to 32 steps late, a paused run has no checkpoint, and a successor needs the last block's state. Catching up would gain up to half of its time in the rules, which snapshots gain anyway |
| Which state | the one after the block | the one before spares the leader a second pass, of up to 84 ms. But the last block's effect would then need its rules, and the next voters need that pass anyway |
| Voters | a bitmap, of 225 bytes for 1,800 members | their digest: the list would have to be stored elsewhere, and could be lost |
| Order | sets and dictionaries sorted | as filled: a dictionary that is filled from a set would differ after a restart |

A block cannot hold its own digest. So `tip` is hashed as nil, and so is `first_step` in the one block where it equals that. No decoded state has a nil there, so none can pass for another.

**The encoding** (`types/canonical.py`) is plain MessagePack, and is also the stored snapshot. msgspec's own sorted mode takes only strings as keys. Sorting everything would have been wrong too:
open cases queue in the order of their dictionary, which is marked `ORDERED`. To look for other such orders, 7,784 blocks of the simulated tests were each applied
again to the decoded state, and to that with every dictionary reversed. Five tests then got another seal: `Batch.displaced` listed columns in the order in which debts had arisen.
With those sorted, no seal differed in 5,602 blocks, which include the five tests. `test_seals.py` keeps the check on one ledger.

**The checker** (now `node/formats/format6/seals.py`) imports nothing from `protocol`. It takes keys from the run file and from applications, voters from seals, and checks the stored snapshot by its bytes.
It keeps one formula, the floor of seats, since nothing signs the first block's voters. Letting that block name its own would let one founder forge a ledger.
It checks that an audit certificate is a quorum, but not that it holds a majority of each committee. The honest voters of the commit have checked that.

So a later format can read a ledger of format 6 without its rules: members, bans and the voters of every step come from the blocks. All else comes from the stored snapshot,
which is up to 31 blocks old, and need not be of the same block in two folders. Step 2 below ends that.

## 1. Split `State`

| Part | Fields | Written by |
|---|---|---|
| the chain | `height`, `tip`, `beacon`, `quorum`, `clock`, `recent_ticks`, `first_step`, `lost_turns` | `ledger`, `clock` |
| `Membership` | `members` to `counted_invitations`, `banned`, `banned_at`, `layout` to `redraws` | `admission`, `roll`, `membership` |
| `Training` | `step`, the hashes, `checkpoint`, `radii`, `efforts` to `returned`, `missed`, `resting`, `lapses`, and later `settings` | `batches`, `efforts`, `confirmations`, `resting`, and `_do_work` in a module of its own |
| `Trials` | `suspensions` to `idle_blocks`, `recent_columns` | `cases`, `juries`, `fitness` |

Any part may read the others. Two writes cross, each through one call: a ban by `roll.ban`, and the suspension of a probationer by `State.suspend`. A third went with the challenges.
Events that `ledger` hands to the owner were planned, and would only have been longer. `height`, `tip` and `first_step` stay at the top, where the checker finds them. The longer paths added 302 lines to `protocol`, nearly all by wrapping.

Store a hand as its shards, each with a mask of the batches that are left, if the state's size starts to matter. Hashing the parts separately gains nothing, since each changes in every block.

## 2 and 3. Stored states, and pruning

The *base* is the block that first publishes a checkpoint. [Pruning](pruning.md) says what is stored with it, and what a peer keeps.

## 4. Join from a snapshot

This is the plan. [Joining from a snapshot](snapshots.md) has what was built.

A newcomer or a returning member fetches a base, its child and the state, and checks the state's bytes against the seal *before* it decodes them. What remains is to know that the base is on the run's ledger.

`benchmarks/signed_state.py chain` counts the certificates that lead through 100,000 steps of 10 s. It is a model of members who sleep by their time zones, and does not run the rules.

| Members | Awake | Replaced each day | Changes of voters | Skipping while a third of the known voters sign | Skipping while more of the known roll sign than can be faulty |
|---|---|---|---|---|---|
| 100 | always | 2% | 18 | 1 | 1 |
| 100 | 60% | 2% | 1,989 | 47 | 1 |
| 100 | 60% | 20% | 2,133 | 51 | 5 |
| 1,000 | 60% | 2% | 3,221 | 40 | 1 |
| 1,000 | 60% | 20% | 3,223 | 43 | 4 |
| 1,800 | always | 2% | 363 | 1 | 1 |
| 1,800 | 60% | 2% | 1,786 | 40 | 1 |
| 1,800 | 60% | 20% | 1,786 | 42 | 3 |

With sleep, nearly every layout has other voters. At 1,800 members those blocks take 95 MB, or about 2 MB if a block's digest covered a header apart from its body, and both grow for ever.
The bound on the hostile is on the roll, which sleep does not change, so skip by the roll. No header is needed then.

- **A hop.** From a trusted state, take a block whose commit has more signers on that state's roll than `tolerated(hostile)`. One is honest, so the block's *parent* is committed.
  The block itself may not be, since an honest voter can precommit a block that loses. That is why the base comes with its child.
- **Keys.** The other signers' keys come from the new state. Its list of members must begin with the trusted one, and each further key needs its proof of possession checked, or one made-up key could cancel the honest ones.
- **What is kept.** A peer keeps a base, with its state, once the next one would no longer be one hop from the last that it kept. It drops those older than `expiry_days`.
  In a roll of under seven, where nobody may be hostile, any one known signer makes a hop.
- **Old keys can still sign.** The bound held for a roll in its time, and those who have left may since have lost or sold their keys. So a peer hops only from a state that it has had for under
  `expiry_days`, by its own clock, since a forger chooses the ledger's. After that it needs a new anchor: `invite --renew` from any member that its owner trusts. It never hops from the run file of an old run.
- **The anchor.** An invitation should name the inviter's last base, not its last block, which will be pruned. It also needs that base's state, which will be pruned too. So it should carry the roll as a bitmap, and the digest of
  those members' keys. Since the list of members only grows, any later state supplies the keys. For 1,800 members that is about 400 more characters. Unlike today's anchor, it cannot tell two ledgers apart that the same members signed after it.
- A peer that is offered two bases of one step stops and shows both. Loading a snapshot does not let a lost disk vote any sooner.

Keys that evolve and erase their past would end the problem of old keys, but a key could then not be backed up once.

## 5. Amendments

`Training.settings` is a list of a first step and the settings from there: the optimizer's rate, schedule and decay, `steps`, the dataset, and `paused`. Its first item comes from the run file. Nothing may read those from `Run` any more:
`view.settings(step)` serves rules, auditors and jurors, and `History` takes the list from the latest state, which keeps all items. Move the fields out of `Run`, so that mypy finds each reader.

1. The organizer signs an `Amendment` with the digest of the settings that it replaces, the new ones, and a step that is a checkpoint at least two checkpoints ahead. At most one is pending. Its type holds nothing else, so it cannot touch members, audits or clipping.
2. Each voter that agrees says so in its `Presence`. It does that by itself only if the change needs no new code, and fits the disk and upload that its owner allowed. For new data it first fetches one batch. No vote on a block depends on consent, so a refusal cannot halt the run.
3. At that step the amendment takes effect if a quorum of the voters has agreed, and lapses otherwise. A peer that has not agreed then leaves. New data empties the hands and waives the debts, as a redraw does.

Sizes that follow from the run's length, such as the checkers of a round, use the length at the step in question. A pause or an earlier end needs no notice. A quorum's presences lift a pause, so the organizer cannot hold a run.

## 6. A change of rules

`State` gets a number for its rules, and `Presence` the highest that a member knows. Once a quorum, and `tolerated` more voters or else all, know a later one, the ledger fixes the next base but one.
That base's seal is of the old state. Each peer then calls `upgrade(old: bytes) -> State`, and the next block's seal proves that all got the same. A peer without those rules stops there and names the release.

A release thus runs two sets of rules, its own and the last, and only for a rolling upgrade. It never replays older ones: it checks their blocks by the seals, and starts from a base.
The first test should change one constant. A change of the arithmetic needs no more, since the checkpoint is whole at its base.

## 7. A successor inherits the state

`Origin` copied nine fields of the state by hand, and had forgotten seven: a liar's count of suspensions and vetoes began again, and so did lapses, silences, waivers, growths and lost turns.
It now holds one table, by the names of the state's fields. A field is inherited unless `rules/membership/inheritance` lists it as a ledger's own, and a follower compares the same table with the one that it would have made.

| Choice | Chosen | What lost, and why |
|---|---|---|
| What travels | the inherited fields | the sealed state with its block, which a follower far behind could check too. But every newcomer fetches the run file, and at 1,800 members that state has 9 MB, nearly all of it hands that are dealt anew |
| Running terms | they end, and their counts stay | letting tries go on across runs: a founder could then suspend any accuser, and a successor is the cure for a task that got honest members suspended |
| Counts | at most 1,000 | as given: one rule shifts by a count of waivers, so a founder could fill its followers' memory |

These rivals were rejected on paper.
