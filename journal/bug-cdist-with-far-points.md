# The exact gradient of `cdist` is far off if some points are distant padding

**Found by** an independent test of the fixes to scripts and arithmetic, in one process only.

**How it showed.** With padding points at 100 the error was 30%, against 1% on dad6e3a, where it was 8% on other samples.

**Cause.** It is probably that the points are now centred on their mean.

**Open.** No fix has been tried.

**Test.** None yet.
