# Members who went in the middle of a step could let a lie be confirmed

**Found by** [attacking the lines](../attacks-on-lines.md), before any release.

**Cause.** There were two. A departed member stayed in line, and its signature still counted, while a new layout allowed only for the hostile among those who stayed.
So when one of two allies among 14 left for good, the two alone confirmed any root, whatever the draw. Besides that, a merge had moved departed members to the end of every line, so leaders could clear a known line by evicting its front.

**Fix.** Whoever has no vote any more keeps its place, and its word counts for nothing.

**Test.** The first two in `tests/faults/test_hostile_lines.py`.
