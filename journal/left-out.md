# How does a run account for its data?

With `epochs = 1` and four peers expected, a lone organizer read 57 of 225 batches and exited with 0. A data set raised `KeyError` on a rare class, and `local` skipped 40 gradients, printed no reason and exited with 0. Both left a worse model than the organizer had asked for, and nothing said so.

The cure is a ledger that ends once every batch has counted, and that records the batches which fail. That takes a new run format. So the work was split. Everything that a user sees rests on one record, `Usage`, which knows no rule of the ledger. One module fills it from a ledger of format 6, and only that module has to be replaced.

## What format 6 can tell

Its state has the shards that were dealt, the batches that still wait, and each member's credit, which counts parts of batches too. What was dealt, waits no longer and earned no credit was dropped. That needs no old block, so it holds for pruned folders and newcomers alike.

A total is not enough. After an outage in its last step, a swarm of seven had used 56 of 56 batches, but seven of them came from the next epoch. So the waiting batches are also held against the epochs that they were dealt in.

The ledger does not know why a batch was not used. So each peer keeps a small file of the batches on which its own task failed. The log was our first choice for that, but it is rotated, and a batch that succeeds later must leave the count.

## What fails a run

| Option | Why it was taken or not |
|---|---|
| Any dropped part fails any run | No. One slow peer would fail nearly every run by `steps`, which promises no particular batch |
| A member's report that it is unfit fails the run | No. Any attacker could send one |
| The first step waits for all expected peers | No. One volunteer who never comes would stop the run, and a later departure would cost as much as before |
| Peers train on past `steps` until the data is used | No. The schedule has ended by then, so those batches would count at the final rate, which is often zero |
| The organizer's peer amends the length by itself | Not built. It needs a new schedule each time, and the next format makes it unnecessary |
| **The task's own failures fail any run, and all missing data fails a run by `epochs`** | Yes. The message gives the `steps` that use the rest. Following it, the lone organizer used each of the 225 batches once |

## The outside count

`tests/counting` has a task that marks each batch at 48 places along the vector. Under plain SGD, the exported weights then show how often a batch counted, which share of it, and at what weight. It reads nothing of the ledger.

Twenty real peers took 24 steps on 480 batches. Three attacked, three were killed, two were paused and one was slow. Each row is one run.

| | Used, by the run | Used, by the weights | Never counted | In part | At another weight than the median |
|---|--:|--:|--:|--:|--:|
| All train | 356.3 | 356.5 | 83 | 112 | 51 |
| Few train | 356.5 | 356.5 | 119 | 15 | 195 |

So the run's figures are true, but [it cannot name those batches, or keep their weights even](bugs/batches-count-unevenly.md).

Our first count read each copy of a mark by itself, and found parts missing in calm runs. At 8 bits, rounding moves a lone mark by up to a tenth. It now averages the copies.

## Format 7

The ledger now has a queue of batches, so the account is read from it, and the module has shrunk from about 300 lines to under 150. The file of failed batches is gone. Only the words of the first error still come from a peer's log, whose summary keeps the first eight such lines.

One choice remained: what fails a run by `steps` that ends while batches are postponed.

| Option | Why it was taken or not |
|---|---|
| Only the batches that the ledger has given up | No. That takes three failures, so a batch that fails in the last steps would pass in silence |
| Every batch that is still postponed | No. Data that is late once, in the very last step, would fail a sound run |
| **Every batch that has failed, and missing data that was dealt over four steps before the end** | Yes. Both can only follow from the word of a whole crew, so attackers alone cannot fail a run |
