# Evidence before a stop

**The problem.** Release 0.5.0 had several waits before an exit: for the heirs to get the last step, for members to copy the data, and for neighbours at the run's end. Each was built so that nobody could keep a volunteer from stopping. So each ended after a time or with a lost link, and the exit then counted as success. Independent tests lost 1,150 steps and 288 shards in this way, with exit code 0.

**The decision.** Waits only give others time. What a peer says at its exit comes from one record, `Owed`, which `protocol/debts.py` fills from evidence. A timeout, a second Ctrl-C or an owner's limit ends a wait, and leaves the record as it is. A record that is not empty is named, logged for `status`, and makes the exit an error.

| Exit | It owes |
|---|---|
| `leave` | its last step, unless more members than may be hostile have said that they hold it or a quorum has stored a later one, and each needed shard for which nobody has given a receipt. An archive also owes its old steps and replaced data, and any peer its due exports |
| A stop | the same, but only where a member that stays is linked and is seen to lack them. The folder is kept, and otherwise the last peer of every shutdown would fail |
| A break | nothing, since the peer returns by itself |
| An archive at the run's end, or at `--steps` | the blocks, steps and shards that a survey of its disk finds missing |

## Evidence for data

| Option | Why not, or why |
|---|---|
| Count what I have sent | It misses copies from elsewhere, and rot after the copy |
| Fetch each shard back, as `Custody` does | It downloads all the data for each leave. It remains the way to ask a member that gives no receipts |
| A new message with a list of shards | 0.5.0 hangs up on a message that it does not know. A cached list would also vouch for a shard that has rotted since |
| **A receipt for each shard** | It is an ordinary blob, `held:` and the name, which a member serves only after reading and checking the shard. It takes no new message, and 0.5.0 answers that it lacks the blob |

A receipt is a word and no proof. A proof would gain nothing, since a liar can fetch the shard, prove it and delete it. Where the run allows for liars, a source, an archive or a member that leaves for good therefore stays while members copy any shard that has fewer than two or three receipts.

A member that is leaving for good gives no receipts, and its word on steps does not count once the ledger lists it as gone. So two leavers never rely on each other. After the run's end no block takes a notice, and such a member reports no step instead.

## Evidence for an archive's steps

Only other archives' receipts count, since every other member will prune the step. It takes [as many as for a shard](bugs/liar-frees-the-last-archive.md). A receipt for each step would take minutes for a long run, and a member's bare word that it has no gaps would miss rot. So a request names a step, and the archive reads that step and the next few megabytes of them, and answers with a byte for each. Nothing lists the archives, so a leaver whose links do not suffice dials the members with an open port in turn.

## Unequal disks

Each peer assumes that all disks are like its own when it chooses its shards. Announcing each member's room would be a new rule of the ledger, would not help runs at revision 1, and would let a liar draw shards to itself.

The leaver instead deals the shards without a receipt to members with an open port, in rounds. A member that leaves one unkept is full, and gets no more. That fills all free room without knowing it. For a mere stop, only members whose disks suggest that the data fits take part, or each restart of an organizer would fill every disk in vain.

With two disks for 68% of the data and five for 14%, 25 and 34 of 100 shards had no copy before. Now none is without one, in one run of real peers.

## Costs

- A leave has others read all the shards that it holds. One leaver asks a member for at most 512 a second, and the member rests for as long as each read took.
- A stop with data that nobody takes lasts about 15 s longer, and exits with an error.
- A shard that was dealt is not where the ring expects it, so a reader finds it by asking its other links.
- An archive with gaps that nobody can fill exits 45 s later.

## What went wrong on the way

- We first let a member take over only shards of the dataset. A held-out file that no volunteer had read then kept the organizer from leaving, although every disk sets room aside for it.
- On a line that suddenly falls to 8 kB/s, the simulated heir asks for each shard about ten times, and the copies fill the line. The leave then fails after a minute without a new shard. That is safe, and we left it.
