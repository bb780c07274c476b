# Training resumes slowly after faults

**Found by** the project's own records (K40), in [recovery.md](recovery.md).

**How it showed.** The longest step after a loss of all power took 20 to 99 s.

**Cause.** Timeouts stay long, and a restarted peer guesses the time of a step.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
