# What the fixes of release 0.6.0 cost

Each bug's file gives its own cost. This entry has their sum in the main case.

`python benchmarks/wide_area.py run home-attacked` ran on an otherwise idle AMD EPYC with 32 cores, in turns, three times each. The candidate was 2ce62dc3. It had the budgets, the bounded estimates, the check of the optimizer's state and revision 2, but not the later charging of relayed letters to their authors.

| Commit | Batches a second | Median step, s | p99, s | Processor, s for each peer and step |
|---|---|---|---|---|
| 112902cc | 12.41, 14.09, 11.25 | 6.04, 5.68, 6.06 | 14.0, 10.1, 14.1 | 0.664, 0.640, 0.671 |
| 2ce62dc3 | 12.21, 11.43, 11.94 | 6.13, 6.06, 6.20 | 13.8, 14.5, 14.1 | 0.652, 0.690, 0.709 |

The median goodput is 4% lower, which lies within the release's own range. The whole machine's processor time was 8% higher. The check of the optimizer's state makes each update about a fifth slower, and may be most of that. We did not separate the changes.

Nothing ran on a GPU. Two requests for one were refused.
