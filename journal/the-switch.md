# The switch to format 7

**Status: current.**

## The problem

About 60 files of `node/`, `cli/` and `lab/` used the types and rules of format 6. Format 7 could not run on real peers without them.

## The options

| Option | Result |
|---|---|
| Let each of those files serve both formats until the switch | Not built. Every branch would have been written, tested and then deleted |
| Copy them beside the old ones | Not built. Their importers would have needed copies too |
| Make the whole switch in place, on a line of commits of its own | Chosen. The old step was deleted first, and the type checker then listed the work |

## What it cost

The line was finished before it was fit to release. [1,800 peers got no ring](where-the-time-goes.md), it was slower than format 6 on home links, and its whole test suite had not passed. So the release stayed at format 6 for a while, and the line was kept as the second parent of a merge that changed no file. Any later fix to format 6 would have had to be made twice, so we made none, and took up the line as the next change.

## Where the old step is

6d76c1d2 is the last commit that runs format 6. It has tiles, attesters, debts, carries, late lines, the coin, juries, beats, hurries, efforts and probation, with their tests, benchmarks and pages.
