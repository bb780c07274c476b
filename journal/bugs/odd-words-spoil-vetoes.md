# The form of a liar's word could stall a step

**Found by** [attacking the lines](../attacks-on-lines.md), before any release.

**Cause.** A leader took any signed input as its author's word, even one for a column that does not exist. No rule lets that be accused, and one such accusation made the whole veto invalid.
Liars who answered the leader's query first stalled a swarm of 20. Likewise an author could sign its root beside another result, which no block of pledges can hold. It then got a long line at every step, and 6 of 40 made the first six steps take 15.5 s in place of 11.0.

A third gap needed no trick. The ledger refused any accusation of work right after an idle block, so a lie in a new run's first exchange cost five rounds and a redraw.

**Fix.** A word is refused unless it could be both accused and pledged. The rule about idle blocks no longer covers refutations, whose reports voters read only while they train.

**Test.** Two in `tests/faults/test_hostile_lines.py`, and `Mumble` in `test_late_lines.py`.
