# A gross liar in float64 escaped by sparing its first column

**Found by** an independent test of the [fix for gross lies](small-float64-model-acquits.md).

**How it showed.** Where few train, one of 14 real peers multiplied all but the first column of its gradient by -10. In two runs of 40 steps it was convicted once in six trials, and never banned. With the fix it was banned in both of two runs. In the simulator, the same liar was convicted if all trained, or if it changed the first column too.

**Cause.** Jurors took only bytes whose digest the author had signed. A trainer signs only its first input, and the others open under its root.

**Fix.** The exhibit now begins with a column and a path, and the accusation names the digest of the whole. Jurors measure the bytes if the author signed their digest for that column, or if they are the only ones that its root allows there. Any other bytes prove nothing. A liar that withholds its bytes still [only sits out](acquitted-liars-veto-steps.md).

**Cost.** The holders of every column now measure a refuted gradient and may accuse it, and not only those of the first. Each of those runs had 18 cases instead of 3. The first conviction closes the others.

**Tests.** `tests/faults/test_shown_inputs.py`.
