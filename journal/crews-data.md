# Data for crews

0286e299 is the last commit with the old step, in which each member was dealt whole shards as its *hand*.

## The problem

In format 7 the ledger deals single batches from one public order, and all members of a crew need the same ones. So nobody has a hand to fetch
ahead, and a fetch could sit on the critical path of every step, once for each member of a crew.

## Decisions

**The order shuffles all batches.** An order that walks through shards would let members fetch whole shards, but each step would then train on one
or two shards. We did not build it. A script's sampler has shuffled already, so its batches come in ascending order.

**Members guess their next job.** If the step succeeds and the crews stay, the next job follows from the state. One mate fetches each of its
batches, and the others ask that mate after half the job's time. In a simulated calm swarm of 16 with 50 ms delays, the median wait for batches was
under 20 ms, and mates served more copies than the source. A wrong guess wastes a job's bytes, so a member fetches ahead only after a right one.
Large swarms with churn will often fetch only once the try has opened. That has not been measured.

**A batch that is due is not rationed.** A server works out the asker's jobs from the ledger. Otherwise the shards that a keeper stocks would use up
the ration that its job needs. The same test tells a leaver who is copying its shards and who only trains, which replaced a list of recent draws.

**Postponed batches wait in one queue.** At first each had a delay of its own, and no new batches were dealt while 4B + 64 were postponed. So any
lasting gap in the data stopped the run in the end. That limit now counts only since the last step. We considered giving up the oldest missing
batches, but an outage of the source would then lose data. A bitmap would have allowed a larger backlog than our list of 65,536, at more code.
One shared delay also means that a step retries many batches at once, where each used to spoil a job of its own.

**A failing batch is tried four times, twice in a row.** With three tries, each at the first try after a step, a fault that recurred just then
gave up 2 of 400 sound batches.

## A wrong guess

We expected the keepers to need no change. But the hands had been a fourth, random copy of many shards. Without them, a swarm with room for 1.3
copies lost a shard when a keeper left: its first keeper was full, and the second kept other shards. Letting second keepers use all their room, and
prefer the shards that a first keeper drops first, still lost one. A first keeper can delete nothing without a source, so it now keeps what it has,
and a second keeper favours the shards that have just passed to the first.
