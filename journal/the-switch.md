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

## Why it is not released yet

On that line every command runs format 7 and nothing else, and folders of formats 3 to 6 migrate and train on. But [the measurements](where-the-time-goes.md) show that 1,800 peers do not get a ring, and the first timing on home links was slower than format 6. Its whole test suite has not passed either. So the release stays at format 6.

## Where it is

The merge "Record the switch to format 7" holds that line as its second parent, and changes no file. The line has all of the release's own changes up to that merge. To take it up, run this and commit:

    git read-tree -m -u "$(git log -1 --format=%H --merges --grep='^Record the switch to format 7')^2"

That replaces the whole tree, so it must come before any other change. `src/swarmgrad/format7/` in the release is an earlier draft of the same protocol, and is not worth editing.
