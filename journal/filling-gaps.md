# How an archive fills its gaps

Among 1,800 peers, two of three archives that had slept [kept gaps](where-the-time-goes.md#the-faults-and-the-checks) that two other archives could have filled. An archive fetched its newest gap first, waited at the first step that no neighbour had, and asked only the peers to which it happened to be linked.

## The order

Others prune their oldest steps first, so the oldest step that they still have is the urgent one. Plain oldest-first would spend its time on steps that are gone. So a pass finds that step by halving, and works up from it. A step that the links refuse twice is passed over. The first probe of each pass is drawn by lot, since a hole would otherwise hide the same older steps from every pass.

Only one slice of a step is asked for until it comes, so a probe costs one request for each link. That adds a round trip to each step.

## Finding the holder

| Option | Why not |
|---|---|
| A flag in the ledger's `Profile` | It needs a revision, so it would not help the runs that exist |
| A message that names archives | Release 0.5.0 drops a link that sends an unknown message, and any liar could claim to be one |
| **Dial the roll in turn** | Chosen |

After a pass that gains nothing, the archive dials 16 more members, waits five seconds and makes another. It keeps those links for as long as they fill gaps. `OldBlocks` searches in the same way. By that arithmetic, 1,800 dialable members take about a quarter of an hour. It was tested only in simulated swarms of ten.

Steps may be gone for good, so the rest after a whole turn doubles from a minute to six hours. Meanwhile one request stands, and goes to each new link. At first each pass began that request anew, which undid its growing pauses: a test counted 36 requests in two minutes where 10 are allowed. It now outlasts the passes.

An archive behind NAT cannot be dialled, so [a member asks it through relays](bugs/archive-behind-nat.md).
