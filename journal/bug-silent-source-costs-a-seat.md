# A live peer can lose its seat for a moment while it waits for one step

**Found by** the `churn` trial of `tests/promises/test_promises.py`, on a busy machine.

**How it showed.** An honest peer that never stopped was evicted at block 19 and readmitted at block 21. It had committed block 2, and applied that step only 4.4 s later, by when the trial's `absence_blocks` of 16 had passed. No other promise broke.

**Cause.** It is not known. The log fits a first request for a slice that went to the silent attacker before any step had been timed, as with [silent first sources](bug-silent-first-sources.md).

**Open.** No fix has been tried. The trial failed in one of seven runs, so it can fail by chance, and it is unchanged.

**Test.** Only that trial, by chance.
