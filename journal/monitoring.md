# One overview, read from disk

`status` must work on a stopped peer, and a dashboard must never slow a running one. So nothing asks the peer:
one watcher reads its ledger and log, and the terminal, the page and the metrics all render its result.

## Finding the evidence behind a ban

The ledger's state says who is banned, but not why. Figures are from a run of 7 peers on text, on a heavily
loaded machine.

| Option | Cost | On 100,000 blocks |
|---|---|---|
| Replay with signature checks | 7.6 ms a block, over 402 blocks | 13 minutes, extrapolated |
| Replay without them | 0.11 ms a block | 11 s, extrapolated |
| Take the peer's snapshot, and search raw records for the tag of a verdict | | 1.3 to 2.0 s for the whole first look, 87 MB of log included |

The last was measured with `benchmarks/overview.py` (last in 16d82df), with the ban near the end. Later looks with no new block took
under 1 ms. A run without bans skips the search.

The search has two prices. It must know whom a verdict bans, so it shares `cases.grounds_for_ban` with the ledger,
and a test compares the two. And it cannot give a jury's size, which follows from the state at that height and
is in no block. Short ledgers are replayed anyway, and the "banned" event carries the size for long ones.

## A process, not a thread

The first plan was a thread inside the peer. It was dropped on reasoning, without a trial: the first look would
compete for the interpreter's lock for seconds, and SQLite shares a log's index among the connections of a
process, so a read-only one that opened first after a crash could leave the peer unable to write. The child
process inherits a bound socket, so a taken port is still reported by the parent. It ends when its pipe closes,
which also covers `kill -9`.

## What watching a faulty run showed

A watcher polled two peers through a kill, a lost disk, a freeze and a join. It was wrong twice:

- A restarted peer showed as training until its first line, because the log still ended with the old life. The
  log's process id is now compared with the live one.
- With two of four voters frozen for 5 s, the others still showed as training. Frozen processes keep their links,
  so the peer reported no pause. A long silence now counts as one.

## Is the peer running?

Probing the store's lock would be exact, but a peer that started at that moment would be refused. A process id
alone is fooled by reuse and by a copied folder. The watcher asks whether that process has this ledger open.
