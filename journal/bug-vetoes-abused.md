# Attackers can switch vetoes off, or abuse them

**Found by** the project's own records (K52), in [review-of-trials.md](review-of-trials.md).

**How it showed.** One clean record buys 64 blocks without vetoes.

**Cause.** A failed accusation brings distrust of all accusers.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
