# What belongs in the manual

## The problem

The first release's manual had 27,000 words, and a model's review found it too long and too compressed. Rewriting it page by page, while local rounds, exact gradients,
streaming and successors were added, left 24,900. Every sentence was true, so nothing looked as if it could go.

## What worked

Most of the length was a second copy of something. Cutting by kind brought it to 13,700.

| Kind | Where it is now |
|---|---|
| Each attack, with its settings | `python -m swarmgrad.lab.attacks`, which prints the classes' own docstrings and defaults |
| Options and Prometheus metrics | `--help`, and each metric's help text |
| Optional members of `Task`, `Setup` and `Attack` | their docstrings |
| The promise checker's verdicts | beside the checker, in `tests/promises` |
| Policies that decide only speed | the module that the specification names, and its journal entry |

The price is that a reader has to run a command or open a file for the last details. In return those cannot go out of date.

## The second rewrite

By format 7 the manual had grown back to 37,000 words, and a new user found most of it cryptic. Earlier cuts had compressed sentences instead of deleting facts, so the specification used 46 words that its glossary lacked.
It also never said why the promises follow from the rules. It now opens with an overview and a worked step, and argues each promise. To make room, it leaves to the modules the formulas for need and for a seed's price, the order of leaders,
the schedule of retries, the states of the lifecycle, the proofs of snapshots in tiny rolls, the routes of large swarms, and the tables of packages and of a folder's files. Commit ed2a91c3 has the text with all of those.

These limits left the threat model at the same time:

- Attackers can break the crews of a run's first ring, which are large, for a few tries. That earns them misses.
- At night the attackers are a larger share of those who are awake, and crews grow to allow for that.
- In a roll of under seven, three keys can forge a snapshot, or a quorum of any voters since that roll. Such a forgery loses to an honest offer with more known signers.
- A key that has voted on a second ledger stops its peer whenever somebody shows it that vote.
- Any member can found a successor from an earlier step. That run's later steps have other hashes than its source's.
- After a day's outage of the whole run, a peer that knows only addresses which have never answered can be 90 minutes late, unless it is restarted.
- All peers hash strings with one known seed, so an attacker who may fill a table can make a look-up walk all of it. That took 14 µs for 11,000 chosen keys, in place of 0.02 µs. The table of members' keys, which can grow far larger, is salted.
- `join` dials loopback only for a run of its own user's. It takes a private network's run file only from inside that network.

## Lesser limits

These left the threat model because each is a detail of a risk that it names. Those of the sampled audits and challenges went with them, in 66484c69.

- A jury's case gets up to four draws, and a hostile leader can pick its accuser among its allies.
- Each carried rounding error is itself rounded, to 8 bits.
- A peer that cannot punch depends on dialable members, who may mostly be hostile.
- A newcomer's link needs 8 MiB to spare in every 32 steps.
- Every peer keeps a ban's exhibits up to 1 MiB, except those of a wrong slice in a swarm of over 100. Jurors keep the rest.
- A swarm of two or three pauses if a peer vanishes without giving up its seat, until that peer returns.
- A leader learns its beacon first, and may give up a few turns to get another. One that signs two blocks under two start-up numbers looks like one that restarted from an old disk.

## A first reading

The rewritten specification was then tested on a reader, which was a model that had seen neither the source nor any other page. It read the page once, and explained the protocol in its own words.
It was asked for one step from start to end, for why each promise holds, and for what happens under four kinds of failure. The explanation was judged correct, by another model that knew the source.

| Question | How it went | Change |
|---|---|---|
| A step, why lies do not count, why models agree, why bans are just | The overview, the worked step and the arguments were enough | none |
| Why a saved step is not lost | The page did not say when a peer may delete slices | One sentence in the argument |
| A silent member, a liar, a censoring leader, 40% of the voters gone | The answers had to be assembled from about ten rules. The last was partly a guess | The table "What happens if" |
| How far a captured crew can move a step | Not answered. The reader deduced that it can replace the whole step, and found "at most the radius" too comforting | The specification and the threat model now say so |

The reader listed 34 passages that it had to read twice, and about 25 words that were used before they were explained. The commonest causes were these:

- A rule gave no reason, as for the mark in `/dev/shm` or the limit on changing seats.
- A common word had a second meaning, as in "a run of neighbours", "up to some time" and "they order each".
- A pronoun had two possible owners.
- Roll, census, voters and ring were each defined, but no sentence said how they nest.

Most of those passages were rewritten. No second reader has tried the new text. The reader never consulted the glossary, so terms that only one rule uses were removed from it. To keep the manual under 22,000 words, the table of an attack's hooks was left to `lab/attacks/base.py`, and these policies left the specification:

- **Proposing** (`consensus/leader`). A leader proposes at once if it has a complete plan or step, or if a phase is closing. Changes of seats wait briefly, and most other entries wait for the next tick. Otherwise attackers could use up the honest leaders' turns.
- **Stopping** (`leaving`, `lingering`). A leaving peer votes until its seat is gone, and serves its last step until others have stored it. After a run's end, a peer stays a little for members that lack the model.
- **Damage** (`sync/mender`, `sync/full_disk`, `sync/rivals`). A peer fetches damaged blocks again, and casts no vote while its disk is full. It warns its owner if a neighbour proves that the run has a second ledger.
