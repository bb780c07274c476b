# Owners that refuse to serve their inputs are challenged less often

**Found by** the second reading of [the changed tests](changed-tests.md).

**How it showed.** Over six seeds 15 of 24 such attackers lost their tiles, against 22 on dad6e3a.

**Cause.** It came with the end of running ahead, and was not traced.

**Open.** No fix has been tried.

**Test.** None yet.
