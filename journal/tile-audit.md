# Who checks a tile?

**Reversed.** One auditor let allies commit wrong tiles, so every tile came to need [a line of attesters](bugs/allies-attest-wrong-tiles.md). Format 7 has no tiles, and [a whole crew](ring-rules.md) computes each slice.

An owner sends all of a tile's inputs to one drawn auditor, which recomputes it bit for bit. That is as many bytes
as a whole gradient, and a silent auditor makes the owner send them twice. The rival, commit 8f56ca6 on commit
36d7fb9, has no such auditor. The owner commits to its tile, and each member of the column names one secret chunk
and gets that chunk of every input. Both keep the second audit, in which some gradient auditors recompute a tile.

Only the rival's traffic is built: its messages, waits and bytes are real, and a chunk is accepted unread. A real
check also needs chunk commitments, the clipping coefficients in the header, and a kernel for a range of blocks.

## Speed

Simulated with `benchmarks/trade_offs.py` in 8f56ca6: 10M floats at 3 bits, and gradients of 0.2 s. Home links
carry 20 to 100 Mbit/s, and a rack 30 MB/s. There are 3 seeds at 32 peers, 2 at 100 and 1 at 300. A slice has 4
chunks for each row. Cells have the mean step, the share of honest gradients used, and a peer's upload.

| Swarm | One auditor | Chunks |
|---|---|---|
| 32, home | 5.4 s, 0.90, 16.9 MB | 4.6 s, 0.89, 14.1 MB |
| 15% silent | 6.0 s, 0.84, 17.9 MB | 4.7 s, 0.89, 14.0 MB |
| 15% never attest | 5.6 s, 0.81, 18.3 MB | 4.5 s, 0.89, 13.7 MB |
| 32, rack | 1.15 s, 0.97, 17.0 MB | 1.00 s, 1.00, 13.9 MB |
| 15% silent | 1.57 s, 0.94, 18.4 MB | 1.20 s, 0.97, 14.1 MB |
| 15% never attest | 1.38 s, 0.91, 18.9 MB | 0.96 s, 1.00, 13.9 MB |
| 100, home | 8.2 s, 0.85, 25.2 MB | 7.5 s, 0.86, 22.5 MB |
| 15% silent | 9.9 s, 0.88, 28.1 MB | 8.1 s, 0.90, 22.7 MB |
| 300, home | 7.6 s, 0.90, 19.1 MB | 6.2 s, 0.93, 16.3 MB |
| 15% silent | 7.9 s, 0.85, 20.6 MB | 7.0 s, 0.92, 16.5 MB |
| 32 real processes, home, one run | 6.7 s, 0.90, 16.8 MB | 4.9 s, 0.88, 14.0 MB |
| 4 silent | 7.5 s, 0.83, 18.5 MB | 5.2 s, 0.85, 13.6 MB |

Chunks shorten a step by 8 to 30%, and send about a third more messages. Most of the gain comes from checking
less. With one chunk for each row, so that as many bytes are checked as by one auditor, 32 peers on home links take
5.1 s, and 5.6 s with 15% silent.

## What escapes

We expected a narrow lie to be a small lie. It is not, because clipping bounds a tile's length and not where that
length lies. With the real codec on an 8x4 grid, one false tile moves the slice by 0.052 radii, whether the lie
covers all of it, 1/32 or 1/256 (`benchmarks/narrow_lies.py` in 8f56ca6). So a liar uses one chunk.

A lie in a share f of the chunks passes h honest members with chance (1-f)^h. By that formula:

| Lie | Column of 8 | Column of 30 |
|---|---|---|
| a quarter of the chunks | 18% | 0.1% |
| one chunk, with 4 for each row | 83% | 81% |
| one chunk, with 1 for each row | 45% | 43% |

An owner can also stay silent towards the member that names the bad chunk. That proves nothing, and the rest of
the column carries the tile. Closing this gap needs a challenge in the ledger for every unanswered request.

One auditor is not watertight either. The owner knows its two candidates, one of them is an ally up to 28% of the
time, and a patient owner lies only then. `benchmarks/patient_liars.py` in 8f56ca6 has 4 such owners among 32
peers, for up to 300 steps and 8 seeds. Against chunks they lie at every step, which stands for an owner that
never shows its bad chunk.

| | False tiles used in a run | Banned, of 32 | False tiles for each ban |
|---|---|---|---|
| chunks | 100 (71 to 141) | 32 | 25 |
| one auditor | 44 (5 to 80) | 26 | 14 |
| one auditor, with more second audits after a cheat (commit 1230d37) | 20 (3 to 44) | 30 | 5 |

This was the surprise: in both designs it is the second audit that stops a patient liar. The first auditor makes
lies rarer, and makes each one that is found cost two seats. The last row's change would help chunks too, and was
not tried there.

## Chosen

One auditor, although it is slower. It halves the false tiles for each ban, and a tile that an honest peer attested
is exactly right, coefficients included. Chunks would need a second kind of evidence and of challenge, whose costs
are missing from the times above. They are the first thing to finish if a quarter of a step matters more.
